# A read during a removal left an empty file in the spool

**Found by** a review, by a model.

**Symptom.** An empty file of an index or of evidence stayed on the disk. After a restart it counted as a copy until its first read.

**Cause.** Opening a removed file creates it again. The read then removed it under the class in the file's state, which was gone.

**Fix.** The read passes the class with which it opened the file.

**Test.** `TestReadDuringARemovalLeavesNoFile`.
