# A long outage of the archive stopped a shard

**Found by** an independent review of the code, by a model.

**Symptom.** With a full spool and 127 recorded channels, a snapshot reached 34 MB and was refused for ever. An unrecorded channel could save nothing, also after the outage.

**Cause.** A lost segment left the log only with a page, which could not be stored. A part of a snapshot was bounded by channels, and each pending segment had a goroutine.

**Fix.** The loss itself is committed, so a recording ends without the archive. A channel's pending segments and a snapshot's parts are bounded in bytes. Uploads wait in a queue.

**Cost.** The segments of such a gap all show their mean duration.

**Test.** `TestLostRecordingsLeaveTheLogDuringAnOutage`, `TestSnapshotPartsStaySmallWithUnfinishedRecordings`.
