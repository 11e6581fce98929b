# An overwriting restore failed if a key had moved to another channel

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** `restore --on-conflict overwrite` got 409 if a channel's saved key now belonged to a channel that the backup overwrites later.

**Cause.** Each channel's key was checked before the later entries had released theirs.

**Fix.** The restore takes the key from such an owner, which has a hash without a key until its own turn. Following the chain of owners in one transaction would be unbounded.

**Cost.** After an interrupted restore, that owner has no valid key until the restore is repeated.

**Test.** `TestRestoreOverwritesMovedKeysBesideViewerUpdates`.
