# From the peak to ten times the peak

`peak-losses.yaml` on separate AMD EPYC VMs, one run each. Machine time allowed five runs at scale 10, so several changes went
into each, and only the effects with their own counter are attributed. The VMs' tunnel is one thread per machine, and it mattered more than our CPU use.

| Run | Servers | Changes | Mean commit / save | Source p99 | `capacity_share` | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Scale 3, no server lost | 9 × 8 cores | | 30 / 125 ms | 629 ms | 0.978 | 0 |
| 1 | 24 × 8 | | 65 / 210 ms | 1,116 ms | 0.894 | 3 |
| 2 | 44 × 4 | Fewer moves | Quorum lost after 5 s, for good | | 0 | 1,188 |
| 3 | 41 × 4, 3 for etcd | `metadata_only` | 165 / 640 ms | 3,376 ms | 0.774 | 18 |
| 4 | The same | Bounded etcd load; late searches; adaptive hedge delay | 165 / 560 ms | 3,294 ms | 0.781 | 10 |
| 5 | 26 × 8, 3 for etcd | Rationed hedges; 156 shards instead of 246 | 38 / 163 ms | 654 ms | 0.965 | 6 |

My wrong guess was run 2. The tunnel thread was nearly saturated in run 1, so I chose twice as many machines of half the size. The tunnel then took 40% of each,
they had 7% idle time, and the median round trip was 31 ms. Runs 2 to 4 were therefore overload tests, and found what follows.

## What grew with the number of servers

| Cause | Evidence | Change | Effect |
| --- | --- | --- | --- |
| Workers followed the demand of the first few broadcasts | 60,000 reconnects in the first 10 s; sources seen after up to 12.9 s | No move to a server with 1.5 times its need | 2,500 reconnects; 1.9 s |
| A slow read asked every server after 200 ms | 50,000 to 80,000 hedges/s | Search after 1 s; the delay follows the mean latency | 4,500/s on the same machines |
| Status writes and epoch reads were limited per server | By arithmetic: up to 8,800 puts and 11,000 reads a second | Limits for the cluster | Not separable |
| etcd members carried channels | Run 2 | `metadata_only` | The quorum held |

A cap of 150 moved workers per server and plan was tried as well. In the simulator it raised `missed_share` after a failover from 0.07% to 0.12%, so it was dropped.

## Congestion at the peak

At payload scale 0.1, twelve 4-core servers wrote 0.85 GB/s until one was lost. Repair then added up to 128 MB/s per server, writes became slow, each slow write was hedged to one
server after another, and every pair of servers exchanged probes. They wrote 2.5 GB/s, mostly useless copies, and never recovered. Hedges and probes are now rationed, and repair yields, while
the mean latency of all servers is high. One slow server does not raise that mean, so a single failure is handled as before. The run that passed afterwards was at scale 0.06; 0.1 was not repeated.

## Half an hour of churn

Two runs, before and after most of these changes, had no violation. In both, memory rose by 30 MB between minutes 10 and 30, and the etcd database by 3 MB. Heap
profiles at minutes 7 and 21 differ mainly by 9 MB in the map of the buffer cache, whose number of entries the ring bounds. Ended channels also stay until they are deleted.

## Open

- Run 2 did not recover while the load lasted. Each metadata call was sent up to nine times ([now bounded](metadata-safe-start.md#bounding-the-extra-attempts)), and the load tool's 150,000 observers retry five times a second.
  Refusals are cheap, but not cheap enough. A server without a quorum would have to slow its clients down.
- The remaining violations are listings seen more than 1 s after the acceptance. An acceptance is answered after its commit, so the delay is on the way to the observer: the forwarding server, the tunnel or the load process.
- The overloaded runs also reported `source_lost` and `object_missing`. [Overload](overload.md) examines both, and the collapse.
- Compaction walks etcd's whole index every 5 s, and was 17% of the leader's CPU in one profile. [A longer interval](metadata-safe-start.md#keeping-the-database-level) cost more than it saved.
- The database was still growing when the 100 s runs ended. A shard's log is cut after 400 batches, and a replay of such writes levels off at 375 MB, but no long run of real servers at this scale shows it.
