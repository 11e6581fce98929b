# After a recovery, a restore left a deleted recording public

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** The only remaining disk predated a recording's deletion. The newest backup listed that deletion, but after its restore the recording answered 200, with no warning.
- **Cause.** A restore applied no deletion to the cluster's own items, so that a rehearsal's backup could delete nothing in the original.
- **Fix.** Each deletion in a backup says whether the item's own cluster made it (`original`). Those apply everywhere.
- **Cost.** One field per deletion.
- **Test.** `TestRestoreRepeatsADeletionThatARecoveryHasLost`. `TestRestoredCopyPurgesInheritedFilesOnlyAfterTheConfirmation` still checks the rehearsal.
