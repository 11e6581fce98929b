# A result of 32 times its bitrate was published

- **Found by** an independent test of defaults, by a model.
- **Symptom.** A worker with a constant 8 Mbit/s in its arguments published 160p30 at that rate, and raised its `BANDWIDTH` for the broadcast.
- **Cause.** The only limit was 32 MiB.
- **Fix.** [A limit from the bitrate and the quantizer](../result-size-limit.md).
- **Test.** `TestResultFarAboveItsBitrateIsRefused`, `TestRightResultsOfHardSourcesAreNotOversized`, `TestOversizedResultIsRefusedWithoutQuarantine`.
