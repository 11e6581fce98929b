# The latency tail

## Problem

At 70% of capacity the source p99 was 260 ms, with a limit of 250. The suspect was the servers' garbage collector.

## Experiments

1,449 channels, 2% payloads, three servers with two cores each, 60 s, one run per row, on idle 32 vCPU VMs. Rows of a group ran side by side.

| Load tool | Servers | Source p99, ms | CPU ms per segment |
| --- | --- | --- | --- |
| 4 cores | Default | 295 | 6.9 |
| | Data on tmpfs | 286 | 7.8 |
| | Data on tmpfs, no collection | 253 | 9.5 |
| 10 cores | Default | 210 | 6.3 |
| | `GOGC=400` | 200 | 6.3 |
| 10 cores, `GOGC=600` | Default | 197 | 5.8 |
| | `GOGC=400` | 187 | 5.9 |
| 10 cores, `GOGC=600` | No collection | 152 | 6.9 |
| | `GOGC=400`, no timer slack | 168 | 6.8 |
| 26 cores, three runs | Default | 176, 178, 170 | 6.0, 6.1, 6.2 |

The guess was half right. `gctrace` shows that a server marks for 100 to 135 ms every 3.5 s, and that more than half of that work is assists by the goroutines
that serve requests. Without collections the tail is 45 ms shorter. But the larger part was the load tool: its own collector marked 490 MB for 150 to 210 ms on four cores, and its timers
were up to 250 ms late. The fix is therefore in the measurement. `GOMAXPROCS` plays no part, because these servers stay at their limit of 2.

With 26 cores for the tool, the code before these changes alternated with the final one: 434, 174 and 162 ms against 174, 171 and 165. So no change to the servers
shortened the tail. The 434 ms, like one run of 784 ms on the final code, came while the machine's CPUs waited about 120 s in all for their host.

`GOGC=400` was committed and reverted. It gained 10 ms twice, for 350 MB per server, and at 40 real segments/s it cost 25.5 and 24.9 ms against 22.9 and 21.1.
Dropping the timer slack gains about 20 ms for 15% more CPU time.

## Reloads that were a second late

At 30,000 channels, 6 of 2.9 million listings were seen more than 1 s after the acceptance. That run could not be repeated, so the path was read.

| Place | Longest delay | Change |
| --- | --- | --- |
| A reload that arrives after its commit was sent needs a read of etcd, and first waits for the read in progress | Two reads, each hedged after up to 500 ms | The shard's next commit confirms it too |
| A call stream breaks although the owner is healthy | 500 ms before the retry | The first retry follows after 20 ms |
| The ban check after the wait | Blocks only if the registry was not confirmed for 2 s | None then. Reads of 1 s were enough for that; see [overload](overload.md#late-listings-at-the-onset) |
| Waiters and commits | No lost wake-up: both hold the shard's lock | None |
| Retransmissions on the one stream per peer | Unbounded | None |

Each change has a test that failed before it. Whether either caused the six is unknown. Five reached one load process within half a second, which suggests a stall of that process.
