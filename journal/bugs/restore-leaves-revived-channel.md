# A restore left a deleted channel that a recovery had revived

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Two members lost their disks, and the third predated a channel's deletion. After the newest backup was restored, the deleted channel's key got 201.

**Cause.** A backup had the deletions of recordings, but not those of channels.

**Fix.** It lists the tombstones' IDs. A channel that still has such an ID is a conflict, like a lost ban, and `overwrite` deletes it again.
Every restored, revived or recreated channel has another ID, so a rehearsal's backup deletes nothing. It is not deleted by default, because it may have been in use since the recovery.

**Cost.** Such a restore needs `--on-conflict`. A tombstone lasts a day, so a later backup lacks it.

**Test.** `TestRestoreRepeatsADeletionThatARecoveryHasLost`.
