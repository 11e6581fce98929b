# A crash of all servers split the recording of an ended broadcast

**Found by** an independent test of recordings, by a model.

**Symptom.** All servers were killed up to 3 s after a clean end, while its last jobs were open. A broadcast of 12 s gave recordings of 4 s and 8 s. No segment was lost.

**Cause.** A recovery [gives new keys](recovery-overwrites-recording.md) to all segments that the log does not determine, and it took a new recording for that.

**Fix.** If the log has the broadcast's end, it determines all sources, and only renditions can differ. The recording takes the remaining segments at once, with the renditions that are committed.

**Cost.** The source stands in for the others, in the last 8 s at most, even if they are published later.

**Long GOPs.** The first fix, never released, also did that for segments that need a preroll. An independent test of the operator's tools, by a model, found 101 of 720 frames undecodable in every listed playlist.
Such a broadcast now gets two recordings, as a live one does, which loses nothing. `TestRecoveryKeepsThePrerollOfAnEndedBroadcast` shows it.

**Test.** `TestRecoveryDoesNotSplitTheRecordingOfAnEndedBroadcast`.
