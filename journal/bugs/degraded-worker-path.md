# A degraded path between the workers and one server stopped the renditions

- **Found by** an independent test of recorded histories, by a model. Release 0.3.0 has it too.
- **Symptom.** Only the path between the workers and one server was degraded. Of 40 segments, 160p30 had 40 gaps behind an MTU black hole or at 2 Mbit/s, 14 at 25% loss, and 13 at 300 ms each way. The status asked for more workers.
- **Cause.** Workers left a server only if its heartbeats stopped, and nothing reacted to slow transfers.
- **First fix,** in 0.3.1: the controller tried other delegates for a small pool. That left gaps for 14 s and did nothing for a divided pool. On the workers' own full link it raised the gaps from 5 to 20 to between 22 and 53.
  Giving a divided pool's slow server a substitute passed 6 of 10 runs, because the rebalancer meanwhile sent it most workers.
- **Fix.** A worker [hedges a slow transfer through another server](../scheduler-assignment.md), and keeps the faster path. The search is deleted.
- **Tests.** `TestSmallPoolLeavesADegradedPath`, `TestDividedPoolLeavesADegradedPath`, `TestSmallPoolWithAFullLinkKeepsTheLowestRendition`, `TestSlowPathsToAllServersMoveNoWorker` and `TestTransfersTakeTheFasterPathUntilTheDirectOneRecovers`.
