# An upload that was forwarded twice lost its capability

- **Found by** tracing a gap in `TestDividedPoolLeavesADegradedPath`, which remained in 1 of 148 runs after [another fix](small-transfer-ends-detour.md). No release has it.
- **Symptom.** A worker that had just moved to another server sent a slice again, on a detour, and got 503 with "job capability is missing". That happened about five times per run, and [paused its hedges](refused-hedge-pauses-hedges.md).
- **Cause.** The detour's server forwards an upload to the session's server, which forwards it to the job's scheduler. The second request took its capability from `Authorization`, which then held the peer's token.
- **Fix.** The session's server restores the worker's token first.
- **Test.** `TestSliceOnADetourIsForwardedFromTheSessionsServerToItsScheduler`.
