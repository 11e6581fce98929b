# A restore into an empty cluster failed after documented changes

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `pool disable default` the restore got 409. A configured token lost its expiry. After the admin token's rotation, the new token got 401 and the revoked one worked.

**Cause.** An empty cluster stores the tokens of its configuration and an enabled pool. The restore took those for an operator's choices. The manual's
rotation left the old token in the servers' files.

**Fix.** In a cluster without channels, a default pool that still has the revision of its seeded token conflicts with nothing, and a seeded token takes the backup's expiry, pool and description.
The caller's own token is restored last, in case the backup revokes it.

The rotation cannot be fixed in the server: with every disk empty, its files are all that it knows, and trusting a backup's own tokens would let anybody in.
So the rotation now includes the servers' files. A server warns at its start if its file holds a revoked token, and `restore` says after a 401 which token to use. The restore then revokes that token again.

**Cost.** None. A flag in the pool's record would have been simpler than comparing revisions, but is a change of format, and pools are seeded before the format is agreed.

**Tests.** `TestRestoreReplacesWhatAnEmptyClusterSeeded`, `TestRestoreRevokesItsCallerLast`, `TestRestoreNamesTheTokenThatAnEmptyClusterAccepts`.
