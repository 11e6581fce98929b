# A restart of all servers returned the end of a deleted recording

**Found by** an independent test of the fixes of recordings, by a model.

**Symptom.** The last segments of a recording that was deleted within about 5 s before the restart played as a new recording. One that had just started was listed twice, once as unfinished for ever and with 404.

**Cause.** Each start without a leader is a recovery, after which [incomplete segments get a new ID](recovery-overwrites-recording.md). The catalog did not follow that.

**Fix.** The log keeps the former IDs. The new item inherits the deletion, and replaces an item that has kept no segment, whose clips it takes.

**Cost.** One more byte per unfinished recording in a snapshot.

**Test.** `TestRecoveryReturnsNoSegmentOfADeletedRecording` and `TestRecoveryAtTheStartOfARecordingLeavesOneItemWithItsClips`.
