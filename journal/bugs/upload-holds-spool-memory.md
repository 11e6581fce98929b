# A slow upload makes spooled files unreadable

**Found by** an independent test of recordings, by a model, in 0.4.0.

**How it showed.** With 40 Mbit/s to the archive, 70% to 90% of the requests for a spooled clip got 503.

**Cause.** An upload held its whole file in the memory that the verification before each read needs too.

**Fix.** Uploads, repairs, verifications and writes go through the disk in chunks, and no reader waits for memory. A file above 16 MiB is verified once a minute instead of for each range.

**Cost.** Damage to such a file within that minute is found by the blocks' checksums, which fail the download instead of trying the other holder.

**Test.** `TestSlowUploadIsHedgedAndCompletes` plays the file during its upload; `TestStalledDownloadBlocksNoOther`.
