# What multiplied the load of survivors without CPU time

## Problem

At peak counts, two survivors that lost CPU time [listed thousands of entries late](low-latency-runs.md) instead of shedding. Their profiles were flat but for TLS handshakes, at 14 to 26%.
The clients of a failed server need about 4,700 handshakes, or a few core-seconds, so the failure itself did not explain that. Temporary counters in the servers and the load tool, read every 2 s, showed the rest.

| Finding, with about 330 channels and 550 workers | Change |
| --- | --- |
| Workers hedged 750 transfers in 2 s, each through a new connection. A drain did not forbid that. | A mean wait for a core of 50 ms forbids hedges for 2 s, and so does a drain without headroom. |
| Assignments rose from 170 to 600 per server and 2 s: second attempts, and shorter slices. | The same signal makes the scheduler congested. |
| Each cancelled fetch closed its connection, and a slot kept only two idle ones. | A cancellation waits for the response's header, or for an input of up to 256 KiB. Only a timeout closes idle connections. |
| A saturated server assigned jobs only to refuse their fetches, which held connections for up to 6 s. | It drops them before the scheduler. |
| A segment has ten or more requests of viewers, and each object waited twice for a core. So playlists queued first, and no signal counts their wait. | Viewers wait once, in four slots per core. Their guaranteed rate covers one cache of the channels. |
| Joins waited with the lowest rendition, and a refused handshake was repeated at once. | Joins have their own queue, and workers' handshakes wait for 3 s. |
| Slow verdicts went round the servers, and each moved all workers and viewers. | A server that lacks CPU time like half of its neighbors is [busy, not slow](full-links.md). |
| Shedding began 4 to 6 s after the fault. | A survivor sheds after a wait for a core of 100 ms for 0.75 s, also during the takeover. |

Not built: TLS resumption, which in Go still exchanges keys and so saves only the signature, 13% of a handshake; and a key exchange without ML-KEM, which saves 25% and weakens it.
Four slots for joins and workers' handshakes failed: the run queue reached 1,700 goroutines, and the quorum was lost.

## Full counts

`benchmarks/survivors/run.sh` on VMs with 32 AMD EPYC vCPUs: 3,000 channels, 5,000 workers, TLS, 1% payloads, the load tool on 17 CPUs. These are all runs, from three VMs. Where a run had violations, its validity was not printed.
"Loops" is one busy loop per server CPU for 20 s. "Low" has 300 channels in low latency. The wait is that of the vCPUs for their host.

| Build | Queues |
| --- | --- |
| Before | c364a968, or 5005dbab where starred |
| A | b0508bdb: one slot for sources; handshakes wait one round |
| B | A, but handshakes wait three rounds, and workers' eight |
| C | A with four slots for sources |
| **D** | **39cd6e84, chosen:** C, but workers' handshakes wait eight rounds |

| Case | Build | Wait, s | Violations | Stalls | Slowest source, s | Gaps in 160p30 | `capacity_share` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Restart, low, four cores each | Before | 33 | **557** | **Many** | 3.9 | 1,847 | 0.17 |
| | Before* | 17 | **419** | **Many** | 6.2 | 1,221 | 0.19 |
| | A | 1 | 0 | None | 1.4 | 21 | 0.86 |
| | A | 2 | 0 | None | 0.9 | 7 | 0.73 |
| | B | 4 | 0 | None | 1.2 | 7 | 0.54 |
| | B | 3 | 0 | None | 1.5 | 6 | 0.66 |
| | C | 114 | **37** | **Many** | 2.5 | 594 | 0.14 |
| | D | 166 | **460** | **Many** | 2.7 | 486 | 0.17 |
| Wipe, low, four cores each | Before | 1 | 0 | **Many** | 2.4 | 3 | 0.90 |
| | A | 1 | 0 | **0.02 and 0.09 s of two** | 2.0 | 3 | 0.47 |
| Restart, low, 15 shared cores, loops | Before | 1 | **41,725** | **Many** | 14.2 | 7,080 | 0.14 |
| | A | 2 | **4,430** | **Many** | 5.6 | 7,346 | 0.16 |
| | B | 46 | **802** | **Many** | 3.4 | 1,510 | 0.14 |
| | C | 187 | **26,555** | **Many** | 13.8 | 11,304 | 0.11 |
| | C | 328 | **5,808**, from second 5 | **Many** | 8.7 | 16,295 | 0.02 |
| | D | 179 | **3,772** | **Many** | 4.9 | 3,584 | 0.15 |
| | D | 261 | **14,471** | **Many** | 8.1 | 7,188 | 0.11 |
| Wipe, four cores each, loops | Before | 0 | **37,057** | **Many** | 13.2 | 9,141 | 0.08 |
| | A | 1 | **5** | **Many** | 11.9 | 4,431 | 0.11 |
| | B | 4 | **189** | **Many** | 11.9 | 4,512 | 0.11 |
| | C | 616 | **46,424**, from before the fault | **Many** | 43.0 | 4,826 | 0.00 |
| | D | 20 | **1,943**, none of a source | **Many** | 5.5 | 6,867 | 0.09 |
| A server and a third of the workers killed, 15 cores, no delay between zones | Before | 5 | 0 | None | 1.0 | 0 | 0.955 |
| `storm.yaml`, 15 cores; `missed_share` 0.005 | Before | 156 | 0 | None | 0.8 | 11 | 0.947 |

The violations are of lateness, except for 1 to 146 `object_unread` in five runs, and 34 `source_unread` and 12 `window_short` in the one that waited 616 s. Those were not traced.
C and D ran only on a starved host, so their rows do not compare with A's and B's. D was chosen because it halved the sources' delay in the wipe, and because slow handshakes of workers did better with the loops on two VMs.
**The cost is earlier shedding:** the wipe's `capacity_share` fell from 0.90 to 0.47 in these 24 s.

## Each change by itself

A restart with 300 channels, three servers and four busy loops on two cores of a busy VM, and the load tool on a third. Each row has build A without one change.
The host's speed varied more than most changes gain, so **single runs rank nothing**. Only the whole, and the hedges that it removes, are clear.

| Without | Violations | Slowest source, s | Handshakes in 12 s | Workers' hedges |
| --- | --- | --- | --- | --- |
| Nothing | 49; 100; 0; 0; 0 | 2.7; 3.2; 1.0; 1.4; 1.0 | 3,422; 3,427; 1,754; 1,435; 1,683 | 6 to 60 |
| Nothing, build D | 0; 360; 636 | 1.2; 3.5; 5.0 | 1,336; 4,423; 4,408 | 30; 224; 4 |
| All changes | 59; 7; 236; 249 | 3.0; 3.0; 7.4; 5.0 | 7,985; 5,696; 6,653; 8,429 | 1,377 to 2,970 |
| Forbidden hedges | 0 | 1.5 | 1,659 | 323 |
| The congested scheduler | 193 | 3.1 | 2,919 | 92 |
| Kept connections | 2 | 2.1 | 1,784 | 25 |
| The viewers' queue and rate | 430 | 8.1 | 1,783 | 0 |
| Busy instead of slow | 51 | 2.1 | 4,321 | 77 |
| Dropped jobs | 68 | 3.4 | 3,328 | 37 |
| Earlier shedding | 92 | 2.6 | 5,062 | 112 |
| Faster handshakes, joins and lowest rendition | 0; 107; 0; 38 | 1.2; 2.8; 1.4; 2.2 | 1,584; 4,083; 1,695; 3,616 | 20 to 95 |

While they were built, one run of each step had 330 channels. The load tool's core was full in several, and the first three runs had about nine times the viewers' connections of this scale.

| Step | Violations | Slowest source, s |
| --- | --- | --- |
| Before, with 360 channels; on one core, where it was overloaded before the fault | 1,280; 11,273 | 11.4; 32.7 |
| Hedges, scheduler, connections, viewers | 3,337 | 16.2 |
| Joins and the handshakes' timeout | 3,029 | 13.5 |
| Handshakes in one round | 4,579 | 19.4 |
| Busy instead of slow; earlier shedding | 26 | 2.3 |
| Dropped jobs; more slots for viewers and the lowest rendition | 8 | 1.9 |
| Four slots for joins and handshakes (rejected): restart; wipe | 2,005; 254 | 10.8; 6.9 |

With a core each and no loops, 210 channels passed before the changes. 330, a tenth in low latency, had 4 violations and a stall before, and none after the first step.

## Open

- With half of their cores taken, the survivors have too little for the sources, the lowest rendition, one cache and the heartbeats, which alone take 10 to 18%. Viewers stall until the loops end.
- For 4 to 6 s, renditions are missed rather than shed. The line halves pixels, but a server's CPU time follows the number of jobs.
- A drain releases all workers at once, and its shards over up to 4 s. Their running jobs are assigned again.
- In these runs, busy also lowered repair's allowance to that of full links, 1 + 5% of the useful operations. It is 16 + 10% again, because even that is slow, and the gain was not measured.
