# A degraded path between the workers and one server stopped the renditions (partly open)

- **Found by** an independent test of recorded histories, by a model. Release 0.3.0 has it too.
- **Symptom.** Only the path between a small pool and its delegate was degraded. Of 40 segments, 160p30 had 40 gaps behind an MTU black hole or at 2 Mbit/s, 14 at 25% loss, and 13 at 300 ms each way. The status asked for more workers.
- **Cause.** Workers left a server only if its heartbeats stopped, and nothing reacted to slow transfers.
- **Fix.** Each scheduler counts the attempts that had a free slot and spent over 1 s outside their encode. If those are the majority for 3 s while work is missed or shed, the controller tries up to two other delegates, and returns to the first if they are slow too.
  It searches again only after a minute with a healthy path. All four cases then had no gap from 10 s after the fault.
- **Cost.** A pool that is slow to every server changes its delegate three times. With 300 ms or 25% loss to all servers, one run each missed 72 and 50 jobs of 160p30 instead of 55 and 46.
- **Limit.** Segments have gaps until the move. A pool that was already slow to every server does not search again if one path gets worse.
- **Open** for a divided pool, where the channels of that server have the gaps. An attempt gave the only slow server a substitute, and moved its workers there. On real processes, one run each had 0 gaps with it and 11 without. But it passed 6 of the first 10 runs of the test: two had gaps, and two failed a wrong assertion.
  The rebalancer meanwhile sends that server most workers, so the others look unreachable, and the pool alternates between divided and small. It was left out, also because its effect on overloaded large clusters was not measured.
- **Tests.** `TestSmallPoolLeavesADegradedPath`, `TestSlowPathsToAllServersCauseOneSearch`, `TestShortfallMovesNoDelegate`, and the expected failure `TestDividedPoolLeavesADegradedPath`.

An independent test of the fix, by a model, found a further cost, which is open. If the workers' own link is full, the search starts before shedding has relieved it, and tries unreachable servers too.
Four workers on 10 to 12 Mbit/s had 22 to 53 gaps in 160p30 instead of 5 to 20, over about 35 s. The fix stays, because the former gaps never ended.
The expected failure `TestSmallPoolWithAFullLinkKeepsTheLowestRendition` limits the pool's link to 4.5 Mbit/s in virtual time. Thirteen runs had 14 to 47 gaps, and two without the search had 2 and 8.

`TestDividedPoolLeavesADegradedPath` had no gap in one of seven runs of its package, which failed that run. The test was wrong: it degraded the server with the most workers, which [may own no channel](../flaky-tests.md#whole-servers-in-virtual-time).
