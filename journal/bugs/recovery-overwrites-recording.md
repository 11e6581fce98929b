# After a recovery, a new broadcast overwrote archived segments

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Two members lost their disks, and the third had an older log, in which a finished recording was still open. The next broadcast continued it under the same keys.

**Cause.** A file's bytes follow from the log, but a recovery can drop the end of that.

**Fix.** A claim also reads the revision of the latest recovery. If the shard's head is older, the first commit ends each unfinished recording after its complete segments, and continues it under a new ID.

**Cost.** A broadcast that is live during a recovery has two recordings.

**Test.** `TestRecordingContinuesUnderAnotherIDAfterARecovery`.
