# Linear heartbeats, a quicker failover, and a lost zone

All real runs used TLS, payloads at 1%, timers as encoders and one network namespace per server, on 10 vCPUs of a VM that other work saturated.
CPU times there vary by a factor of two or more. Each figure is one run, and old and new did not alternate. **None was at the peak of 3,000 channels.**

## Heartbeats

Every heartbeat rewrote a record that all servers watched, and all pairs probed each other. Idle, 60 servers of release 0.3.1 used 12.4 cores and sent 83 MB/s, in an earlier measurement.

| Option | Finding |
| --- | --- |
| etcd leases | Not built. They expire by the leader's timer, with a minimum above 1 s. |
| A few observers watch all heartbeats | Not built. It needs an election of observers, and a zone can take them all. |
| **A heartbeat has its own unwatched key, and its commit reads the four neighbors' keys** | Chosen. It adds no call. A server that finds a neighbor overdue lists all heartbeats once, so servers that fail with their neighbors are found together. |

The verdict is a conditional write to the silent server's record, so all servers learn it from one event. Before format version 4, the old records remain (`membership/format3.go`).
A server's newest known revision is now up to 200 ms old. Its users only need a lower bound.

| Idle servers | Cores | MB/s |
| --- | --- | --- |
| 6 | 1.3 | 1.1 |
| 60, three runs of successive builds | 7.6, 8.6, 5.0 | 14.9, 10.5, 10.7 |

Traffic is now about linear. The profile is flat: probes, heartbeats, polls of the members and progress requests of watches. The heartbeats and [the distant probes](server-state.md#a-failed-link) were not measured apart.
Starting 60 processes at once saturated the CPUs, and those runs had 117, 11 and 26 slow verdicts; in the one whose logs were read, mostly of members. Pairs that have exchanged calls still ping each other every 1 to 2 s.

## Where a failover's time went

Under load, nearly every link has had a late probe in the last 10 s. So the quick rule never applied, and even a crash waited for the rule of the stalled link.
A peer that has answered no probe and sent none for 0.6 s is now accused whatever the other links' past, as long as they work. A pause of 0.3 s still makes no server slow.

| Seconds after the fault | Second accusation | Campaign | Last shard loaded | Longest playlist read |
| --- | --- | --- | --- | --- |
| Before, 600 channels: crash of the leader | 1.05 | | 1.25 | |
| Pause of a follower | 1.23 | | 1.06, by heartbeats | |
| Pause of the leader, while the machine was overloaded | 1.16 | 1.23 | Over 2 | |
| After, 300 channels: crash of the leader | 0.16 | 0.25 | 0.33 | 0.39 |
| Pause of a follower | 0.58 | | 0.69 | 0.74 |
| Pause of the leader | 0.60 | 0.67 | 0.93 | 1.03 |
| Partition of the leader | 0.64 | | 0.98 | 1.44 |
| After, 600 channels: partition of a follower | 0.55 | | 1.23 | **1.35**, above the target of 1.2 |
| Pause of the leader | 0.56 | 0.57 | 1.02 | 1.06 |

In the last run, real-time processes first took a quarter of the servers' CPU time for 17 s, in bursts of up to 40 ms. No server became slow. Claiming and loading the shards is now the larger part of the slower cases.
The loads differ, so the table shows the parts, and not the gain. A publisher on the failed server adds its own 1 s.
In virtual time with no clean link (`TestPlaylistsWaitBrieflyForAFailedServer`), reads wait 0.58 to 0.64 s, or up to 0.88 s for a leader.

## A lost zone

| Three zones, 40 ms apart; the lost one has the leader and a third of the workers | Slowest source, s | Outcome |
| --- | --- | --- |
| Virtual time, six servers; nine; two sites and a witness (each also for a zone of followers) | 2.2; 3.2; 2.1 | No violation or stall |
| Six processes, 300 channels | 2.3 | No violation or stall |
| Six processes, 600 channels | 4.5 | **115 late listings**, no stall and no loss. A survivor later became slow. Not traced; the load tool's timers were 0.4 s late too. |

The slowest sources are those of publishers that try several lost servers, 1 s each. `push` went through its list in order, so a zone that was listed together cost a second per server. It now alternates between the list's halves.

A partition between two sites that both reach the witness makes each accuse the other. The first verdicts take one site out, and a slow member does not campaign.
With 30 channels that took about 5 s: no violation, sources within 4.5 s, but [viewers stalled](bugs/partition-between-sites-stalls-viewers.md), which is now rare.
