# A worker that uploaded to another server than its session's was never checked

- **Found by** the developers, as a limit of [an earlier fix](balancer-hides-wrong-worker.md). Release 0.3.0 has it too.
- **Symptom.** A proxy removed `Sparecast-Server`, as a modified worker could, and sent the uploads to a second server. The worker's wrong pictures were not noticed in 60 s.
- **Cause.** A server started checks only for its own sessions, and the worker's request decided which server published a result.
- **Fix.** `verification/detached.go`. A server also checks the holder of a capability who has no session there, after about 12 s of such results and then at the usual rate.
  Uploads that outlast a session at a failover end sooner, so they add no check.
- **Rejected.** The session's server in the capability: workers and servers of 0.3.0 decode that format.
- **Tests.** `TestWrongWorkerThatAvoidsItsSessionsServerIsRemoved`, `TestDetachedWorkerIsCheckedAtTheUsualRate`, `TestResultsAfterAFailoverStartNoDetachedCheck`.
