# Workers exited while a cluster waited for its restore

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After all disks were emptied, workers with a token from `token create` got 401 and exited before the backup could be restored.

**Cause.** The cluster answered an unknown token like a revoked one, and a worker takes that as final.

**Fix.** The refusal says if the token is unknown. Tokens are never deleted, so a worker that has joined before keeps retrying. A revoked, expired or mistyped token still ends it.

**Cost.** A worker of a cluster that was rebuilt with new tokens retries until it is stopped. Workers of 0.3.0 still exit. Publishers are still refused until the restore.

**Test.** `TestWorkerWaitsForTheRestoreOfItsToken`.
