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

## Release 0.3.0

With TLS, bundles and slices; `peak-endurance.yaml --scale 10 --payload-scale 0.001` on 26 × 8 cores and three machines for etcd. Each run had several changes, so only effects with their own counter are attributed.
A server's tunnel carries about 70,000 packets a second here, and needs 0.6 to 0.97 of its one thread for that, depending on the VM.

| Run | Changes | Outcome |
| --- | --- | --- |
| 1 | All channels start within 4 s; 22 load machines of 8 cores | Invalid. Collapse without a fault: `capacity_share` 0.21, 530,722 violations |
| 2 | One slow server at a time; commits do not wait for the scheduler; starts over 36 s; 48 load machines of 4 cores | Stopped after 170 s: 296 violations, and most of 720p60 shed |
| 3 | Bounded rebalancing; the six slowest of 32 VMs carry no channels | Valid for 150 s: 0.988, no violation or stall |
| 4 | New VMs, chosen from 40 by a CPU test that did not predict the tunnel's cost | Stopped after 160 s: 349 violations. Three servers had 2,900 workers each, and at most 13 busy. |
| 5 | Matching also from the queue's far end, a wrong guess that is not kept; four VMs exchanged | Stopped after 200 s: 204 violations by 125 s, and one server in the same state |
| 6 | Stale workers no longer block matching (commit 99105fb) | 340 s; invalid, with 41% of steal on one load machine. No idle server at the one inspection, but 0.807, 2,099 violations, stalls and 16 slow verdicts. |

No run lasted 10 minutes. In run 6, etcd's database stayed at 410 MB from 220 s on, its process near 0.7 GB, and a server at 1.9 GB. The peak ran beside it on three servers: valid, 0.974, no violation.
CPU time per segment at full load, etcd included, was 7.2 ms there, 8.9 ms in run 3 (1.23 times) and 10.5 ms in run 6 (1.45 times). In run 3's profile the excess is spread over peer streams and garbage collection.

| Cause | Evidence | Change | Effect |
| --- | --- | --- | --- |
| Slow verdicts cascaded. Four neighbors cannot tell a slow server from a busy cluster, and each drain loads the others. | 408 changes of slowness in run 1; 1,362 on 60 servers with real bytes | Above five servers, none is slow while two were accused within 10 s. The probes' own rule became stricter at the same time. | Two verdicts in run 2 |
| A commit took the dispatcher's lock once per job, behind 2,000 workers' heartbeats, while a backlog made each tick hold it for long. | One server committed four times in 10 s, and its sources waited 3 s | Jobs are posted to the lock's next holder; the demand tracker has its own lock | Mean wait for a source's commit: 1.25 s in run 1, 0.08 s in run 3 |
| **An overloaded server attracted workers.** It measures little capacity in them, so the controller sent more, which overloaded it further. | In run 2, five servers ended with 22,000 of 42,000 workers, mostly idle; the others had 800 each. Measured capacity fell to 35%. | A server's slots count as supply at no less than about 90% of the cluster's mean speed | 1,300 to 1,940 workers per server in run 3. In the unit test, under 3,000 instead of 6,344. |
| Matching sized only three workers, and stale ones come first. Three that could finish nothing stayed first for good. | Runs 4 and 5; two unit tests reproduce it | They rotate and do not count against the others; a stale worker's transfer times are capped at a lease | Run 6 |
| All publishers of a failed server went to the next one in the list | Its ingest doubled | The order differs between publishers | Tested only in a unit test |
| A failed upload was tried at once on every server | By arithmetic: 780,000 handshakes in an outage | Three immediate attempts | The same |
| All watches went to etcd's leader | By arithmetic: 18,000 heartbeats a second at 60 servers | Watches use the followers | Three members then sent 7,000 to 15,000 packets a second each, at 72 servers |
| Shards that start together took their snapshots together | By arithmetic: 60 MB in a second | Limits of 300 to 400 batches, by shard | Not separable |

The third row answers why a run of release 0.2.3 shed a third of 720p60 with capacity to spare; that is an inference, since its counters are gone.
The bound does not suffice on slow VMs, as run 6 shows: a server that cannot carry an equal share still keeps its shards, and its backlog moves the cluster's cut line.

Still quadratic, and small at 72 servers: every heartbeat goes to every server, and every server asks every other for its counters every 4 s, for the dashboard.

### Real bytes

`real-bytes.yaml`: 1,000 channels at payload scale 1, with one server stopped.

| Servers | Links | Sent, mean / busiest | Outcome |
| --- | --- | --- | --- |
| 60 × 3 cores, before the changes above | Limited to 125 MB/s | | Invalid. The cascade of slow servers, before the fault: 1,422 violations |
| 72 × 4 cores | 141 to 324 MB/s each way, median 215 | 77 / 105 MB/s | Valid; no violation or stall; 9 of 110,628 entries missed |
| The same, before the bound on rebalancing | Limited to 110 MB/s, so the mean is 70% | 88 / 138 MB/s offered | Invalid for steal. 49 violations, no stall, `capacity_share` 0.78; no collapse |

A server sends about 35 MB/s plus 3.1 MB/s per channel that it owns, and owns 8 to 25. At 70% the busiest is therefore past its link. Its inputs are late, so its scheduler hedges
(up to 22 jobs a second, against 0.5) and cuts more slices, and each attempt is another copy of the source on that link.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

### Fewer packets, and placement by load

[Placement](placement.md#the-discarded-branch) has the changes for uneven load. For the packets, I counted the segments of each socket on five servers, each with its share of ten times the peak.

| Packets per second and server, both ways | Before, on 5 servers | After, on 26 |
| --- | --- | --- |
| Workers' control streams | 25,400 | 21,300 |
| Viewers and observers | 12,300 | 12,500 |
| Other servers | 13,500 | 14,200 |
| Workers' transfers | 6,300 | 6,200 |
| In all; about 70,000 before on 26 servers | 60,000 | 57,000 |

| Change | Reason | Effect |
| --- | --- | --- |
| The server sends a keepalive unasked, just before every third heartbeat, which then carries TCP's acknowledgement. | A requested reply cost two packets every 500 ms. | 13.2 to 11.0 packets per worker and second. Heartbeats every 250 ms cost 8 with their acknowledgements, so **a large factor would need slower detection**. |
| Beyond four writes in 10 ms, small requests to peers wait for the end of that window. Second copies go to one peer per 512 KiB. | The more peers, the fewer messages meet in one write. | 26 servers exchange about as many packets each as 5 did. The two were not separated. |
| A heap above 128 MiB may grow fourfold if memory allows. | Each of thousands of goroutines must assist a collection, so the server nearly stops for 100 to 200 ms. | One collection every 14 s instead of every 2.5 s, for 0.9 GB more memory |
| A heartbeat that changes nothing scans no other record. | The scan grew with the cube of the server count, summed over the cluster. | It was 5% of a server's CPU time at 72 servers. |
| Three servers poll for the dashboard; the controller's status has no element per server; floors are read less often with many shards. | Each was quadratic. | By arithmetic |

### Runs at ten times the peak

`peak-endurance.yaml --scale 10 --payload-scale 0.001 --viewer-sample 0.0025`, with TLS and default settings; a server was stopped after 150 s. **No run was both valid and free of violations.**

All new VMs first exchanged 10,000 requests a second each, beside CPU loops, for 5 s. They were ranked by steal and by the tunnel's CPU time, and the worst two or three of the 8-core ones left out.
The peak ran beside them on three servers, of ranks 7, 15 and 23. That test predicted lasting steal only roughly.

| Run | Build | Machines | Outcome |
| --- | --- | --- | --- |
| 7 | Early | 26 servers, Zen 5; 32 load machines of 3 cores | Stopped after 110 s, with 3,599 violations. The load machines saturated, and then spent half of their time on handshakes. |
| 8 | Later | 26 servers; 30 load machines of 6 cores | All 640 s with **no violation or stall**, `capacity_share` 0.974, `missed_share` 0.004%, source p99 254 ms and maximum 1,505 ms. **Invalid**: a timer of one load process was 1.17 s late, against a limit of 1 s. |
| 9 | Final | 26 servers, Zen 3; 58 load processes on 29 machines | Stopped after about 6 minutes. 52 violations, all reported in the first 65 s, while six servers were slow in turn. They lost 26% to 58% of their CPU time to steal then. |
| 10 | Final | The same without the worst VMs: 24 servers | Stopped after 300 s, with 377 violations. Two servers missed most deadlines for a while. One had 1,451 channels and a tunnel that was 97% busy. |

A stopped run writes no report, so the kinds of the violations in runs 7, 9 and 10 are unknown, and so is whether runs 9 and 10 were valid: most of their load machines had near or over 10% of steal.
The VMs of runs 9 and 10 were of an older generation, with about twice the round trip in the test. Build and hardware changed together, so a regression is not excluded.

| CPU time per segment at full load, etcd included | Ten times the peak | The peak | Ratio |
| --- | --- | --- | --- |
| Run 8 | 6.46 ms | 5.81 ms | 1.11 |
| Run 9, up to 250 s | 7.21 ms | 6.58 ms | 1.10 |

In run 8, etcd's database stayed at 427 MB from 240 s on, its process at 0.7 GB, and a server at 1.9 GB. The peak beside it was valid, with no violation and 0.970.
The peak beside run 9 was invalid: it had 1,090 violations and stalls, all in its last 10 s, when a load machine lost up to 64% to steal.

The late timer of run 8 was probably a garbage collection under steal. One stops a load process of 1,000 channels for about 300 ms on an idle machine, and some load machines lost 60% for seconds. Runs 9 and 10 used processes of half that size.

### Real bytes at 73% of the links

`real-bytes.yaml --viewer-sample 0.0025`, 180 s, on 72 servers of 2 cores whose links were limited to 940 Mbit/s. They were the best 72 of 107 and of 80 VMs in the same test. One was stopped after about 66 s.

| Build | Sent, mean / busiest | Changes of slowness | Outcome |
| --- | --- | --- | --- |
| Earlier | 86 / 100 MB/s, with retransmissions | 14 | **Valid; no violation or stall**; `capacity_share` 1.00, `missed_share` 0.18%; at most 17 channels per server |
| Final, on Zen 3 | 87 / 102 MB/s before the cascade | 626 | **48 violations, and stalls**; `capacity_share` 0.49, `missed_share` 11%. Invalid, for over 10% of steal on several load machines. |

The second run failed before its fault, by a cascade of slow verdicts. Many servers were slow at once, so they had judged themselves: only that bypasses the rule of one slow server at a time.
The final build had just let a single accuser convince a server. That now applies only up to five servers. **The cause is inferred from the logs, and no run has confirmed the fix**: machine time was used up,
and two models of bursts in virtual time drained servers with and without it. The older rule for a server's own verdict is not limited either. Hardware and the alignment of commits also differed between the runs.

- **A server whose packet rate is saturated can collapse without being slow.** In run 10 one missed nearly all deadlines for 20 s while its commits took 40 ms, so neither its weight nor the input budget responded.
  Its assignments doubled meanwhile, and it was given more workers. Its own share of missed work would be the signal. The violations were reported in the same minute.
- With six or seven shards per server, each shard of a slow or failed server adds 15% to its new owner. That is what overloaded the server above.
- Every heartbeat still goes to every server. At 72 servers, receiving them takes about 6% of a server's CPU time, and sending them a quarter of etcd's 1.8 cores. Neighbors could judge silence and publish only verdicts; that changes the failure detector and its format.
- Weights do not steer viewers, publishers or second copies.

## Open

- Shards are placed by count. Weighting them by live channels, and by what a server can carry, would address both the real bytes at 70% and the slow VMs. Not built: moves would then follow the churn of channels, and I had no run left to tune that.
- Job hedges have no budget, although they add to the load when the server's own link is the cause.
- In run 1, 378 results were answered with 410 although their bytes were listed, all while shards moved. I did not find the path. No viewer is affected.
- Compaction and the scrubber each take about 14% of etcd's CPU time. [A longer interval](metadata-safe-start.md#keeping-the-database-level) cost more than it saved.

## Figures of releases 0.1.0 to 0.2.3

These were in the manual, and have not been measured again.

Each is one run, on AMD EPYC virtual machines whose hosts have other load. They are joined by a user-space tunnel that takes one to two cores of a busy machine, and whose round trip
rises from 3 ms to 30 ms under load. Encoding is a timer, and there is no TLS. The load ran on [separate machines](../docs/bench.md#several-machines), so add `--server` and `--parts` to each command.
A lost server was stopped with SIGSTOP, and its failed probes counted as a fault, which is more lenient than `--fault-listen`.

### Mass starts and floods

`mass-restart.yaml --payload-scale 0.01 --viewer-sample 0.005` starts 3,000 channels within 4 s, and restarts all after 2 s and after 22 s offline, while viewers poll.
Three 8-core servers with default settings refused none and violated no promise. Neither did they with TLS and `--scale 1.16`, which is one server's share of 30,000 channels on 26.

Refusals do not make a flood free. When 9,000 channels and their viewers connected to those servers within a second, beside 3,000, live channels had late sources and gaps.
The load machines were saturated too, so the run was invalid.

### Saturation

`make test-overload` runs these on one machine, here once on eight cores of an AMD EPYC VM: three servers and 60 channels at payload scale 0.25, which need
830 Mbit/s in all and 15 MB/s of each disk. Every acknowledged source was listed and read back.

| Limit | Slowest source | Outcome |
| --- | --- | --- |
| 550 Mbit/s for 56 s | 3.0 s | No violation; no 160p30 gap; new broadcasts refused |
| 11 MB/s per disk for 56 s | 1.6 s | No violation; no 160p30 gap; new broadcasts refused |
| 1,500 viewers without a cache, on 1,200 Mbit/s | 2.5 s | No 160p30 gap; viewers stall, and 116 objects could not be fetched for 8 s |
| For 32 s: 100 Mbit/s, 2 MB/s per disk, a tenth of a core, or no quorum | 35 to 38 s | Sources and entries are late, and the cluster recovers by itself |
| `limits.memory` of 320 MiB, slow disks, 16,000 connections to one server | 1.3 s | No violation; three 160p30 gaps; at most 315 MiB |

### Half an hour of churn

`churn.yaml --payload-scale 0.01` replaces 1,000 channels every 4 minutes and 1,300 workers every 3. On ten vCPUs of one machine, with three servers and their data on tmpfs, it had no violation or stall.
These are the maxima of any server, from the report's `server_samples` and the metrics `sparecast_store_disk_bytes` and `sparecast_metadata_database_bytes`:

| Minutes | Memory | Disk | Descriptors | Goroutines | etcd database |
| --- | --- | --- | --- | --- | --- |
| 5 to 10 | 1,161 MB | 1,074 MB | 2,176 | 5,123 | 24 MB |
| 15 to 20 | 1,180 MB | 1,074 MB | 2,141 | 5,029 | 24 MB |
| 25 to 30 | 1,197 MB | 1,074 MB | 2,227 | 5,179 | 25 MB |

The descriptors follow the clients' connection pools.

### A flood of viewers

One two-core server of three (`steady.yaml --scale 0.1 --payload-scale 0.08`) got 3,000 connections that asked for playlists without pause, and 2,000 that requested segments and
never read them. It answered 21,500 requests/s. No promise was violated and 0.02% of the deadlines were missed, but the source p99 rose to 880 ms.

### The peak, and ten times the peak

`peak-losses.yaml` loses 16% of the workers after 35 s and a server after 65 s.

| | Peak, small payloads | Peak | Ten times the peak |
| --- | --- | --- | --- |
| Flags | `--payload-scale 0.001` | `--payload-scale 0.06` | `--scale 10 --payload-scale 0.001` |
| Channels / workers | 3,000 / 5,000 | 3,000 / 5,000 | 30,000 / 50,000 |
| Servers | 5 × 4 cores | 12 × 4 cores | 26 × 8 cores, and 3 × 4 for etcd |
| Settings | | `shard_count: 120`, `retention: 60s` | `shard_count: 156` |
| Jobs / storage writes per second | 2,911 / 8,372 | 2,925 / 7,887 | 29,167 / 76,171 |
| Violations | 0 | 0 | **6** |
| `capacity_share` / `missed_share` | 0.965 / 0.08% | 0.980 / 0.06% | 0.965 / 0.21% |
| Source p99 / max | 913 / 2,351 ms | 356 / 1,538 ms | 654 / 2,601 ms |
| Result listed, p99 | 636 ms | 269 ms | |
| Server CPU per segment | 8.7 ms | 12.2 ms | 7.9 ms, and 0.4 for etcd |

At 3,000 jobs/s on three 8-core servers a segment took 7.9 to 8.2 ms, so a job costs about 1.03 times as much at ten times the peak.

The six violations are results, among 2.9 million, whose listing was seen more than 1 s after their acceptance. Five of them reached one of the 36 load processes within half a second of each other.
Nothing was lost or reordered, and every source was on time.

The twelve servers carried payload scale 0.1 until one was lost, and did not recover from that. Scale 0.18 saturated them from the start.

### Machines for etcd

Give etcd its own machines (`metadata_only`) above 10,000 channels. At 30,000, members that also carried channels worked on 8 cores, and lost their quorum on 4.
Alone, the three used about 3 cores together, and the database reached 380 MB in 100 s.
