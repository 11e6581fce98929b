# A quick restart of the controller admitted quarantined workers

- **Found by** an independent test of workers, by a model.
- **Symptom.** After 9 of 16 restarts of the controller's server, a quarantined worker joined it, for under a second where that was timed. Nothing was published.
- **Cause.** The server admitted workers after its first cluster status. That of a new controller may hold only the restarted server's own, empty report.
- **Fix.** A server [loads the stored quarantines](stop-of-all-servers-ends-quarantine.md) before it registers. On real processes, none of 8 restarts then admitted a worker. A quarantine of the last 3 s may not be stored yet, and none is below format version 3.
- **Test.** `TestRestartedControllerAdmitsNoQuarantinedWorker`. It fails in 5 of 5 runs if the stored quarantines are ignored.
