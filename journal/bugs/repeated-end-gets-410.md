# A repeated end got 410 once a standby had begun

- **Found by** an independent test of fault histories, by a model, by reading.
- **Symptom.** If the answer to a broadcast's end was lost, the retry found the next broadcast. The stream or `push` reported a failure, although all was saved.
- **Cause.** The log had the names of closed broadcasts, but not whether each had ended or was replaced.
- **Fix.** A channel also keeps the last five names that have ended. If a standby has replaced the broadcast instead, as after a partition at its last commit, the owner still confirms a repeated object, and a publisher whose segments are all saved succeeds.
- **Cost.** Up to 40 bytes per channel in a snapshot of format version 5.
- **Tests.** `TestSessionScenarios`.
