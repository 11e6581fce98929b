# A quarantined worker published through another server

- **Found by** an independent test of the scheduling fixes, by a model, as a lead.
- **Symptom.** In 2 of 2 runs with 16 channels, a worker with black pictures published 3 and 7 results of sources that were saved up to 1.7 s after its quarantine.
- **Cause.** The server closed the stream at once, and the worker joined another within 100 ms. Quarantines travel with the reports to the controller, which is slower.
- **Fix.** The server removes the session and refuses transfers at once, but answers heartbeats for 3 s more. So the worker, also one of an older release, stays until the others know.
- **Cost.** The worker logs the refusal of its session 3 s later.
- **That fix was incomplete.** The delay does not help if the worker has moved before its verdict, leaves by itself, or has sent a malformed heartbeat. Other servers then admitted it for up to 2 s.
- **Second fix.** The server announces its new quarantines to all others at its scheduler's next tick, within 10 ms, and they end the worker's sessions on receipt. The reports and the delay remain for a server that misses the call, or runs 0.4.0.
  The rest of the window is the time of one message, which only a call to every server for each join and result could close.
- **Cost.** One call to each server for each tick that has new quarantines.
- **Tests.** `TestQuarantinedWorkerJoinsNoOtherServerBeforeItsQuarantineArrives`, `TestEveryServerRefusesAQuarantinedWorkerAtOnce` and `TestAdoptedQuarantineEndsTheWorkersSessionAtOnce`.
