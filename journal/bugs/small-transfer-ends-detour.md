# One small upload made a degraded path look healthy

- **Found by** repeating `TestDividedPoolLeavesADegradedPath`, which failed 2 of 100 runs with one gap in 160p30. No release has it.
- **Symptom.** Behind an MTU black hole, a slice that was encoded 0.4 s before its deadline arrived 0.1 s after it.
- **Cause.** When a detour ends, or the other direction takes one, the next transfer is hedged at once. A small body passed the black hole and won that comparison, so the next large one was hedged only after 0.5 s.
- **Fix.** For a minute after either event, the direct path's hedge delay is 0.1 s, and the last detour is tried first. Hedging every transfer at once would double the bytes. A comparison by size would not cover packet loss.
- **Tests.** `TestOneFastTransferOnADegradedPathDelaysNoHedge` and `TestHedgesEndAfterADegradedPathHasRecovered`.
