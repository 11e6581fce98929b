# During an outage of the archive, one slow viewer made the spool unreadable

**Found by** an independent test, by a model.

**Symptom.** While a viewer downloaded a spooled MP4 file of 91 MB, requests for other spooled files got 503.

**Cause.** A server kept the whole file in its memory for reads, 64 MiB, until the download ended.

**Fix.** It holds that memory only to verify the file, and then sends it from the disk in chunks of 128 KiB.

**Test.** `TestStalledDownloadBlocksNoOther`.
