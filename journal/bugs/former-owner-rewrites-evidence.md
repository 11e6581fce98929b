# A former owner replaced the MP4 file of ready evidence

**Found by** an independent test of recordings, by a model.

**Symptom.** After a pause of 2 s, the file changed from 96 s to 236 s under the same ETag.

**Cause.** Each attempt made its own selection, and wrote it to one key.

**Fix.** The selection is in the log, and the file's key has its checksum. The item names it when it becomes ready. Items of release 0.4.0 keep `clip.mp4`.

**Cost.** None.

**Test.** `TestFormerOwnerLeavesTheMP4FileOfEvidenceUnchanged`.
