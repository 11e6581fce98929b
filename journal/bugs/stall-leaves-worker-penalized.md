# Renditions stayed shed for minutes after an encoder's stall

- **Found by** an independent test of workers, by a model.
- **Symptom.** A worker with four slots and a round trip of 100 ms had its encoder paused for 15 s. Two minutes later, 720p60 was still shed beside three idle slots.
- **Cause.** Three. Each attempt of the one stall quadrupled the penalty. A penalty ended only with an encode that took two thirds of its attempt, which the short jobs of a shed ladder never do at that distance. And the stalled slot time was forgotten only in proportion to the slot time used since.
- **Fix.** A penalty grows only if the worker has delivered in between. It also ends with any delivery in time, if an earlier encode time had accounted for a quarter of its attempt, or else after another minute. Slot time without a result also decays with the clock. In the same test, 13 of 360 entries were shed in the first 30 s after the pause, and none later.
- **Cost.** With 10% of lying workers in 40 simulated runs of `preempt-half`, `missed_share` is 0.00043 instead of 0.00039. After a stall of a minute, the suspension for repeated failures can still last 32 s.
- **Tried.** Excusing the transfers of every worker at once, with 0.25 to 1 s, or after 15 s, let lying workers back in: 0.0007 to 0.0009, and gaps in 160p30 in up to five of those runs instead of one. Demanding two thirds of the earlier job too left that test's worker penalized for 65 s.
- **Test.** `TestDistantWorkerRecoversSoonAfterAStallOfItsEncoder`, `TestPenaltyEndsEvenIfAllJobsConsistMostlyOfTransfers`.
