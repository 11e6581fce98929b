# A pool with streams used more than it lent

- **Showed:** with 30,000 channels and low latency, used (40,533 core-seconds a second) and discarded time (408) exceeded the lent time (40,500).
- **Cause:** a stream's part counted as a sign of life but not as lent time, which lost 12% of that in a small pool. And a stream and a bundle on one core each count an estimated share of it, whose sum can exceed 1.
- **Fix:** every message adds lent time, and a worker's attempts count only up to what it has recently lent.
- **Test:** `TestWorkersLendTheirWholeTimeWhileTheyStream`, `TestUsedAndDiscardedTimeStayWithinTheLentTime`.
