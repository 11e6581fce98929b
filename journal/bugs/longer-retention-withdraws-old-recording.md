# A longer retention made an old ban hide a recording

**Found by** an independent test of recordings, by a model.

**Symptom.** An offline channel was banned and released after its segments had expired. After `retention=10m` and a restart, its recording was withdrawn.

**Cause.** The replay of an idle shard's log brought the segments back, and nothing counted as expired yet.

**Fix.** The owner commits that a window has left the history, and that a ban has been applied.

**Cost.** One record per broadcast.

**Test.** `TestReplayRestoresNoForgottenWindow`.
