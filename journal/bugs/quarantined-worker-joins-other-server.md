# A quarantined worker published through another server

- **Found by** an independent test of the scheduling fixes, by a model, as a lead.
- **Symptom.** In 2 of 2 runs with 16 channels, a worker with black pictures published 3 and 7 results of sources that were saved up to 1.7 s after its quarantine.
- **Cause.** The server closed the stream at once, and the worker joined another within 100 ms. Quarantines travel with the reports to the controller, which is slower.
- **Fix.** The server removes the session and refuses transfers at once, but answers heartbeats for 3 s more. So the worker, also one of an older release, stays until the others know.
- **Cost.** The worker logs the refusal of its session 3 s later.
- **Limits.** The delay does not help if the worker has moved before its verdict, leaves by itself, or has sent a malformed heartbeat. Other servers then refuse it only once the report arrives, within 2 s.
- **Test.** `TestQuarantinedWorkerJoinsNoOtherServerBeforeItsQuarantineArrives`.
- **Expected failure** for those limits: `TestEveryServerRefusesAQuarantinedWorkerAtOnce`.
