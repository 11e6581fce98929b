# Workers of release 0.2 exited during an upgrade

- **Found by** an independent test of the operator's procedures, by a model.
- **Symptom.** With two servers upgraded, a pause of 4 s of the last old one ended every old worker with status 1. A rollback would have had no workers.
- **Cause.** The upgraded servers answered 426, which a worker takes as final if every server that answers gives it.
- **Fix.** While the cluster's format version is 1, so that old servers may exist, an older worker gets 503 with the same advice, and keeps trying. This release has the worker protocol of 0.3.0.
- **Cost.** None.
- **Test.** `TestOlderWorkerMayRetryWhileServersOfItsReleaseCanExist`.
