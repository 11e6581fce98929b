# Evidence above 256 MiB had no MP4 file

**Found by** an independent test of recordings, by a model, from the code.

**Symptom.** Above 17 Mbit/s, or with a longer retention, only the `.ts` export existed.

**Cause.** The file was built in memory.

**Fix.** A larger one is written in two passes over the segments, and stored in chunks of 16 MiB. The 32-bit offsets of the MP4 writer remain a limit, at 4 GB.

**Cost.** Its segments are read twice, one at a time.

**Test.** `TestEvidenceAboveTheClipLimitHasTheSameMP4File`, `TestWriteGivesTheFileOfJoin`.
