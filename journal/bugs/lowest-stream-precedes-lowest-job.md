# A lowest stream preceded a lowest whole job of a higher rank

- **Found by** the developer of [stream admission](../stream-admission.md), a model, by reading.
- **Symptom.** If the pool could not carry even the lowest renditions, an unprotected channel in standard latency lost its own to low-latency channels of a lower priority or with fewer viewers. Protected channels were not affected.
- **Cause.** `job.Job` had no rank. `reviewSurplus` marked only feeds as surplus, for only the work that feeds lacked, and a whole job preempts only a higher tier.
- **Fix.** Jobs carry the rank. While the waiting lowest jobs alone need most of the supply, `reviewSurplus` ranks those that are about to miss their deadline together with the feeds, and marks both kinds.
  A job that was recovered in a takeover has the zero rank, as a feed has.
- **Cost.** A job displaces half a slot of streams, so in a mild shortage more segments have a gap, in channels with fewer viewers. Whole jobs are still ordered among themselves by their deadlines.
- **Tests.** `TestLowestJobPreemptsALowestStreamOfALowerRank`, `TestLowestJobLeavesALowestStreamOfAHigherRank` and `TestWholeJobHasTheRankOfItsSelection`.

## Measurements

`sim` ran 150 channels of each mode on 66 slots, with `decode_cost: 0.15` and Zipf 1.1. Cells are the share of lowest segments with a gap from second 20 of 90 on, weighted by viewers, for seeds 1 and 2. A patched build printed them.

| The most watched channels | `load` | Before | Only feeds marked | Both marked (kept) |
| --- | --- | --- | --- | --- |
| Standard | 5 | 0.134, 0.075 | 0.056, 0.026 | 0.035, 0.027 |
| Standard | 6 | 0.282, 0.286 | 0.057, 0.079 | 0.057, 0.056 |
| Standard | 8 | 0.616, 0.400 | 0.102, 0.077 | 0.117, 0.081 |
| Low latency | 5 | 0.029, 0.021 | 0.039, 0.021 | 0.019, 0.015 |
| Low latency | 6 | 0.107, 0.064 | 0.151, 0.069 | 0.126, 0.042 |
| Low latency | 8 | 0.275, 0.218 | 0.358, 0.219 | 0.300, 0.162 |

Unweighted, the first row rose from 0.11 and 0.10 to 0.19 and 0.17, and the third went from 0.45 and 0.49 to 0.46 and 0.43.

The first version, like the column "Only feeds marked", ranked late jobs at any load. Twelve runs of `benchmarks/streams/run.sh` (loss, slowdown and pauses, 10% and 50% low latency, scale 0.2, seeds 7 and 8) then had 212 lowest gaps instead of 176. With the condition on the supply they have 185.
