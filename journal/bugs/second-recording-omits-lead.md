# Only the first recording of a broadcast started 30 s earlier

**Found by** an independent test of recordings, by a model, and an independent check of clients' histories, by a model.

**Symptom.** `record` was turned off, and on again 44 s later. The second recording had none of the earlier segments. The first had only 24 s.

**Cause.** A start went back only once per window, and only to the listed segments, because the log did not know where the previous recording had ended.

**Fix.** The log has that position. A start takes 30 s from the history, but no segment of an earlier recording.

**Cost.** None.

**Test.** `TestEachRecordingStartsWithTheLast30SecondsThatNoOtherHas`. `TestRecordingsFollowReconnectsAndTheSetting` expected the omission, and now expects the segments.
