# Where the two copies go

## The problem

Zones were one term in the ranking of targets, and hosts were unknown. Independent tests, by models, lost acknowledged segments with [one host](bugs/copies-on-one-host.md) and with [one zone](bugs/copies-in-one-zone.md).
Writes, hedges and repair each counted to two on their own.

## The design

Package `redundancy` gives a set of copies one of three levels. Writes, repair, `under_replicated` and the approval of a drain ask it. `replica/ranking.go` only orders the servers that raise the level.

These options were compared by reasoning.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is a host? | The peer URL's host, merged with the kernel's boot ID | The address alone misses containers and aliases. The boot ID alone makes every test cluster one host. Cloned images share `/etc/machine-id`. |
| Only one of several hosts is live | Refuse, since "saved" means two machines | Writing anyway confirms what the next failure loses. |
| The other zone is silent or slow, but live in the view | Wait for 2 s in all, then send without waiting until a put is fast again | Waiting every time delays all results beside a hung disk. Not waiting is the bug. |
| Hedge delay | One mean of latency minus transfer time, plus each peer's round trips | A mean per peer or zone learns a slow disk as normal. One plain mean is too short for distant peers and too long for near ones. |
| Round trip | The shortest of four empty queries, 0.5 s apart | Probes cover only neighbors, and the simulated network has no `TCP_INFO`. |
| Repair while a zone is down | Count the objects, and ask about them again only in the next view | A survey of every object each second, at the worst time |

`replica/availability.go` defines "responsive and writable" for writes, repair, drains and the status. The first version had one notion for each, and
[a slow disk](bugs/slow-zone-sheds-cluster.md) and [a full one](bugs/full-zone-blocks-drain.md) fell between them.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is a server unresponsive? | No put within 250 ms plus its transfer time for 2 s, while substitutes were faster | A timeout per write never fires for a disk that takes 0.8 s. One slow put is an ordinary spike. A fixed limit alone gives up zones whenever all disks are busy. |
| Which latency do admission and the hedge delay see? | That until two hosts have a copy | The whole write's makes one bad disk everyone's congestion. The cost: a full link between zones causes `under_replicated` and a warning, not shedding. |
| How does it recover? | One write's put every 0.5 s is not cancelled | Any fast repair: tried, and the verdict flapped, because a repair that meets a put in progress ended in 145 ms on a disk that takes 400 ms. |

## Measurements

Six servers in three zones, in network namespaces on 4 shared vCPUs, with 80 ms between zones, 24 channels at 30% of the real bytes, and 50 s per run. The first two rows ran alternately.

| Code | Hedges | `missed_share` | Slowest source, s |
| --- | --- | --- | --- |
| 0.3.1 | 580, 500, 331 | 0, 0, 0 | 1.7, 1.8, 1.9 |
| The invariant, and round trips in the hedge delay | 296, 304, 268 | 0.006, 0, 0.023 | 2.0, 2.2, 1.9 |
| **Also without the distance in admission's write latency** | 286, 271, 281 | 0, 0, 0 | 1.9, 1.8, 1.9 |

The misses were not foreseen. The inferred cause: 0.3.1's hedges into the same zone had kept the write latency below the 250 ms at which a server gives up running jobs.
Only declared zones get that allowance, with the shortest round trip of a minute, so that a full link's queue is not taken for distance.
At 40 ms, one run each of the first two rows had no miss, and 156 and 231 hedges.
