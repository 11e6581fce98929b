# A disconnected standby delayed the next one by 6 s

- **Found by** an independent test of the core, by a model. In release 0.4.0 the delay was at most 2.2 s.
- **Symptom.** A partition of 9 s disconnected a standby, which reconnected elsewhere. After the shard's next move and the publisher's end, the real standby was listed after 6.0 to 6.3 s instead of 2.5 s.
- **Cause.** The close was reported once, during the partition. The session stayed in the log, and each new owner gave it the precedence of a stream whose server runs but cannot report.
- **Fix.** The server repeats that report every second until the owner answers, for at most the 30 s after which the owner drops a standby by itself.
- **Cost.** One call a second for each such stream.
- **Test.** `TestStandbyThatAPartitionHasDisconnectedDelaysNoOther`.
