# A cluster with only empty disks accepts a revoked token until its restore (open)

- **Found by** an independent test of the operator's tools, by a model. It remains from [the failed restore](restore-into-empty-cluster.md).
- **Symptom.** The admin token is rotated, but not in the servers' files, and then all disks are lost. The revoked token works and the new one gets 401, until a restore with the old one.
- **Cause.** Such a cluster has exactly the files and disks of a new one, which must accept its configured token. No rule in the server can tell them apart.
- **Considered.** A server could mark its token file as revoked, but secrets are often mounted read-only, and a replaced machine gets them from `init`'s directory again.
  A backup signed with the cluster secret could admit the new token. It would also admit the holder of an old backup and its old token, and not refuse the configured one.
- **Workaround.** Rotate the servers' files too, as the manual says. A server warns at its start if its token is revoked.
- **Test.** `TestRevocationOutlastsTheLossOfAllDisks`, expected to fail.
