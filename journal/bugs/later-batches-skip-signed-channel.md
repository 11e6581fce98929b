# A large restore skipped most recordings of a signed channel

**Found by** an independent test of the fixes of restores, run by a model.

**Symptom.** With a backup of release 0.4.0 and a stream key that was rotated since, 200 of 2,100 recordings were restored.

**Cause.** Only the first batch had `playback_ids`, which identify such a channel.

**Fix.** Each batch has those of its channels.

**Cost.** Up to 160 bytes for each signed channel in a batch.

**Test.** `TestEachBatchIdentifiesItsChannels`.
