# A restore revived a revoked signing key

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After the loss of all disks and the restore of an older backup, the revoked key's tokens played again.

**Cause.** `revoked-tokens.json` held only tokens.

**Fix.** Servers and `signing-key revoke` record keys there too, and the store applies these revocations to a key whenever it arrives.

**Cost.** None.

**Test.** `TestRecordedRevocationOfASigningKeyOutlastsAnOlderBackup`.
