# A new name ends a worker's quarantine (open)

- **Found by** the design of picture verification, and listed again by a review of the journal, by a model.
- **Symptom.** A quarantined worker that returns under another name is admitted. It publishes wrong results until its first one has been checked, which takes seconds, and is then quarantined again. A restart without `--name` draws a new name.
- **Cause.** Only the join token is authenticated, and all workers of a pool share it. A result is checked after it is published, so that no check delays a job.
- **Not fixed.** No identity that a worker chooses can bind it. Its address is shared behind NAT, proxies and load balancers, and its host name among containers, so a quarantine of either would remove healthy workers. Refusing new names while a pool has a quarantine would stop a pool of short-lived workers for 10 minutes. What remains is to hold back a new worker's results until their verdict, which does not fit into the deadline, or to give it trial jobs first. That was not built.
- **Test.** `TestQuarantinedWorkerPublishesNothingUnderANewName`, expected to fail.
