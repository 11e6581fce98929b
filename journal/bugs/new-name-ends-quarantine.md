# A new name ended a worker's quarantine

- **Found by** the design of picture verification, and listed again by a review of the journal, by a model.
- **Symptom.** A quarantined worker that returned under another name published wrong results until its first one had been checked, which takes seconds. A restart without `--name` draws a new name.
- **Cause.** Only the join token is authenticated, and all workers of a pool share it. A result was checked only after it was published.
- **Fix.** `dispatch/trial.go`. While a pool has a quarantine, a process that has never had a job first encodes a copy of a recent lowest rendition, which is stored, checked and never listed. Workers that move or fail over get no trial.
  If the others give no verdict, workers on trial verify each other. After four checks without any verdict the worker is admitted, or a pool of one would stop.
- **Cost.** A new worker of such a pool starts after one encode and one check, or after over 3 s if it is alone. One that is accused by too few verifiers waits until the quarantine ends. The handshake has a new optional header, so older workers get no trial.
- **Limits.** The worker itself says that it is new. Authenticating that would gain nothing, since a hostile one could also encode its trial correctly. A fault that spares the lowest rendition is left to sampling.
- **Rejected.** Addresses are shared behind NAT, and host names among containers, so a quarantine of either would remove healthy workers. Holding back a real job's result until its verdict does not fit into the deadline.
- **Test.** `TestQuarantinedWorkerPublishesNothingUnderANewName`, `TestWorkersOnTrialVerifyEachOther`, `TestWorkerOnTrialIsAdmittedIfNoOtherCanVerifyIt`, `TestWorkerThatChangesServersGetsNoTrial`.
