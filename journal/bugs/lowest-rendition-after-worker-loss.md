# Worker loss left gaps in the lowest rendition (partly open)

- **Found by** the benchmark of borrowed cores with FFmpeg, by a model.
- **Symptom.** 96 cores that lost 16% and then 50% of their hosts missed 26 of 960 segments of 160p30.
- **Cause.** A host that became busy, and reported its slow progress, lost half of its slots as if it had lied. And the plan filled the slots with higher renditions, with no room for the lowest rendition of the segments yet to come.
- **Fix.** An aborted encode that is more than a quarter done is no contradiction. The plan counts the lowest rendition's waiting work 1.5 times. Once that rendition needs a quarter of the supply, the plan also reserves its arrival rate.
  It was not measured with FFmpeg.
- **Cost.** The factor adds about 0.3 points of misses above the lowest rendition after such a loss. The reserve changes the reports of 3 of 40 simulator scenarios; in `real-ladder`, `missed_share` rises from 1.2% to 2.6%, and `capacity_share` falls by 0.4 points.
- **Open.** With 4 s GOPs on one-core workers, the loss of half of them leaves about 9 gaps in 100 channels: the end of such a GOP takes 2 s to decode.
  With 2 s GOPs, one run in a hundred has a gap since [speeds follow the progress](../speed-changes.md). Before, it was one in eight. Mostly a bundle was to end within about a second of its deadline, so no retry fits after its worker's loss.
  A late retry is now sized for speed, avoids a host that has slowed down, and the cost of decoding is learned sooner. A hundred seeds still had 16 gaps; the same search had 35 before these three changes.
- **Test.** `TestAbortedEncodeThatReportedItsProgressKeepsTrust`, `TestPlanLeavesRoomForTheLowestRenditionOfLaterSegments`, `TestLowestRenditionSurvivesTheLossOfMostCodecCapacity`.
  `TestLowestRenditionSurvivesALossJustBeforeItsDeadline` has the long GOPs, and is expected to fail.

| Variant, in that test's scenario | Gaps in 30 seeds |
| --- | --- |
| Without the reserve | 55 |
| No higher rendition while the lowest is overloaded | 49 |
| Earlier preemption | 60 to 83 |
| Bundles end 1 s before the deadline, also in a backlog | 43 |
| A factor of 2.5, or 4.5, instead of 1.5 | 23, or 4 |
| The reserve at any load, which changes 16 scenarios | 3 |
| The reserve from a quarter of the supply (chosen) | 4 |

A later search varied how long before its deadline a bundle with the lowest rendition must end. No value removes the gaps. The best one trades two fifths of them for 0.9% more misses of higher renditions in this scenario,
and would shorten the bundles of every other load, whose capacity was not measured with it. So the values stayed.

| Reserve without a backlog; with one | Gaps, seeds 1 to 100 | Seeds 101 to 400 | Higher renditions missed, seeds 1 to 100 |
| --- | --- | --- | --- |
| 1 s; 0.5 s (kept) | 13 | 34 | 25,040 |
| 1 s; 1 s | 11 | | 25,172 |
| 1.25 s; 1.25 s | 6 | 22 | 25,330 |
| 1.5 s; 1.5 s | 7 | | 25,792 |
