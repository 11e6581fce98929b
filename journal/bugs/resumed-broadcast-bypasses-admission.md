# A broadcast that resumes after its timeout bypasses admission

- **Found by** an independent test of request histories, by a model, as a lead from reading.
- **Symptom.** A numbered broadcast that had ended by `reconnect_window` became live again with its next index, although its server was at `limits.channels` or `limits.utilization`.
- **Cause.** Only index 0 asked for admission.
- **Fix.** Any later index asks too, before its body is read, unless the server's registry shows the channel as live. The owner applies the limits only if the index would resume the broadcast, so a retry or a wrong index keeps its answer.
- **Cost.** One call to the owner per upload until the channel's `started` event. An owner of 0.4.0 cannot tell a resumption from a wrong index, and under overload answers both with 503.
- **Test.** `TestBroadcastThatResumesAfterItsTimeoutNeedsAdmission`.
- **A regression of that fix,** found by an independent test, by a model: a starting server asked the owner before it had registered, and so refused uploads of a channel that was not announced yet. It now waits for its start, as writes do (`TestStartingServerHoldsAnUploadOfAChannelThatIsNotAnnouncedYet`).
