# A cluster with only empty disks accepted a revoked token until its restore

- **Found by** an independent test of the operator's tools, by a model. It remains from [the failed restore](restore-into-empty-cluster.md).
- **Symptom.** The admin token is rotated, but not in the servers' files, and then all disks are lost. The revoked token works and the new one gets 401, until a restore with the old one.
- **Cause.** Such a cluster has exactly the files and disks of a new one, which must accept its configured token. No rule in the server can tell them apart.
- **Fix.** A server's files seed an empty cluster only if the server records revocations beside them. Otherwise the operator's first command does: see [first tokens](../first-tokens.md).
- **Tests.** `TestEmptiedClusterRefusesARevokedTokenInItsFiles`, `TestRevocationOutlastsTheLossOfAllDisks`, `TestTokensThatMayBeStaleAreNeverAdded`.
