# One heartbeat ended a server

- **Found by** an independent test of workers, by a model.
- **Symptom.** A worker reported a picture check with an encode time, and its server exited with a nil pointer panic. Two such heartbeats stopped a cluster of three.
- **Cause.** `finishEncode` learned costs from every attempt that was not inherited, and a check has no segment. The property test of the scheduler never assigned a check.
- **Fix.** Only an attempt with a segment is measured. The rest of a worker's input was reviewed too: a negative encode time or grace period is malformed, also in the first heartbeat, which used to escape the quarantine; a grace period cannot overflow; a check's capability cannot upload; every final state ends a check; and a heartbeat's cost under the dispatcher's mutex is linear in its attempts instead of quadratic.
- **Cost.** None.
- **Tried.** A `recover` around the session was rejected: it would leave the scheduler half updated.
- **Test.** `TestCheckIsNeitherAnEncodeNorAResult`, `TestInvalidFirstHeartbeatQuarantinesWorker`, `FuzzWorkerMessages`. `FuzzValidateAndJoin` covers a worker's result bytes, and found nothing.
