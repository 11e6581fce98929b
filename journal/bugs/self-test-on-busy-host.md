# A worker that started on a very busy host exited

- **Found by** an independent test of workers, by a model.
- **Symptom.** With `cpu.shares=2` and eight busy processes on its core, a worker exited with "timeout of 30s expired". It also ignored SIGTERM until its self-test had ended.
- **Cause.** Every error of the self-test counted as permanent. Its normal priority does not lift the weight of the scheduling group. It ran without a context.
- **Fix.** After a timeout the self-test is repeated. The worker exits only after two consecutive timeouts at which the host's load left it a slot, so an encoder that hangs still ends it after 60 s. A timeout no longer selects the slower scaler. SIGTERM cancels the self-test, and the exit status is 0.
- **Cost.** An encoder that hangs is reported only by warnings while the host is busy. A `--dedicated` worker does not measure the load, so it still exits after two timeouts.
- **Tests.** `TestSelfTestIsRepeatedWhileTheHostIsBusy`, `TestSelfTestReportsTimeoutAndCancellation`.
