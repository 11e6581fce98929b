# Low latency: checks, cost and faults

## What the checker can know of a part

| Question | Chosen | Rejected |
| --- | --- | --- |
| Is a part a gap? No tag says so. | Its bytes name their supplier: the source's hash, or the size in a synthetic header. | A tag for each part, which players do not need, and which would be the server's own claim. |
| Does a segment equal its parts? | Each fetch records a CRC-32C, and those of the parts combine to that of the segment. | Keeping the bytes; fetching the parts before their segment. |
| Can it be decoded? | The header has the attempt's first part and the worker's salt. A part starts an attempt or follows one of the same. | |
| When is it late? | After the playlist's `PART-HOLD-BACK`, since a viewer has no more. Parts that were saved together may follow in real time, within 8 s. | The product's deadlines, which changed three times. The 8 s alone would pass a stall. |

A part's result is not acknowledged, so no rule finds one that came in time and was dropped. That shows only in `missed_share` and `lowest_gaps_without_owner_failure`.

## Full counts

Three servers on 15 cores of an idle 32-core AMD EPYC VM, and the tool on the others, with `--tls --payload-scale 0.01 --viewer-sample 0.001` and data in memory. These are all runs, one for each row.
`steady.yaml` was cut to 60 s, and `preempt-800.yaml` to 110 s with a loss of 45 s. `server-faults.yaml` had its five faults 25 s apart and 10 s long.

| Scenario | Low latency | Commit | CPU per segment, ms | `capacity_share` | Violations | Stalls |
| --- | --- | --- | --- | --- | --- | --- |
| steady | 0 | 7bf5519 | 6.72 | 1.000 | 0 | 0 |
| | 0 | fdf2d7d | 6.94 | 1.000 | 0 | 0 |
| | 300 | fdf2d7d | 9.71 | 1.000 | 0 | **4.1 s of a sampled viewer** |
| | 300 | eea852e | 9.15 | 1.000 | 0 | 0 |
| | 1,000 of 1,000 | eea852e | 30.9 | 1.000 | 0 | 0 |
| | 3,000 | fdf2d7d | Saturated | 0.07 | **45,137**, all of lateness | **Many** |
| preempt-800 | 0 | fdf2d7d | 6.50 | 0.986 | 0 | 0 |
| | 300 | fdf2d7d | 8.90 | 0.975 | 0 | 0 |
| | 300 | eea852e | 9.72 | 0.980 | 0 | 0 |
| server-faults | 0 | eea852e | 10.8 | Not kept | **Lateness** | **Many** |
| | 300 | eea852e | 12.2 | 0.988 | **11** | **0.3 s of two** |
| | 300, seed 2 | eea852e | 12.2 | 0.995 | 0 | 0 |

- All 3,000 need 23 server cores and about 15 for the tool, so they do not fit on the machine. Each server took the 15 shared cores for its own, so admission refused nothing.
- The stall in steady had no evidence, which the report now has. It matches [one at a cold start](bugs/parts-behind-a-whole-segment.md) that virtual time showed.
- The run of server-faults without low latency is invalid: the VM waited 28 s for its host, against 1 to 14 s in the others, and the tool's timers were 3.2 s late. Its violations began 8 s after the wipe, and are not traced further.
- The 11 violations followed the graceful restart, and are [fixed](bugs/handover-restarts-part-deadlines.md). The two stalls came 4 s after the wipe.
- Standard channels cost 3% more than at 7bf5519, in one pair. Their workers now also send thumbnails.

After that fix, the same `server-faults` ran alternately with and without low latency, on 717936f0 and its parent. **Four of the six runs failed.** Their VM waited long for its host; the failures were not traced further.

| Seed | Low latency | vCPU wait, s | Violations, all of lateness | Stalls | `capacity_share` | Slowest source, s |
| --- | --- | --- | --- | --- | --- | --- |
| 91 | 0 | 175 | 0 | None | 0.875 | 3.9 |
| | 300 | 88 | **8,739**, from the restart | From the wipe | 0.862 | 6.2 |
| 92 | 0 | 43 | 0 | None | 0.982 | 3.0 |
| | 300 | 104 | **8,365**, from the restart; invalid | From the wipe | 0.890 | 9.2 |
| 93 | 0 | 35 | **2,511**, from the wipe; invalid | From the wipe | 0.890 | 10.3 |
| | 300 | 31 | 0 | From the wipe | 0.890 | 4.3 |

To see whether the [rules for busy servers](full-links.md) caused that, runs of 70 s with only the wipe and the restart alternated with and without them, on eda24a4a and its parent, with 300 channels in low latency.

| Seed | The rules | vCPU wait, s | Violations | Stalls | `capacity_share` | Slowest source, s |
| --- | --- | --- | --- | --- | --- | --- |
| 91 | Off | 78 | **3,911**, from the restart | Many | 0.739 | 4.8 |
| | On | 7 | 0 | **0.5 s of sampled viewers** | 0.999 | 1.1 |
| 92 | Off | 11 | 0 | None | 1.000 | 1.1 |
| | On | 3 | 0 | None | 1.000 | 1.1 |
| 93 | Off | 3 | 0 | None | 0.997 | 1.0 |
| | On | 7 | 0 | None | 0.995 | 1.1 |

So the outcome follows the wait, with and without the rules: two survivors that lose CPU time miss and list late instead of shedding. The graceful restart is the worst case.

A profile of 100 low-latency channels is flat. The observer's 80 requests per segment and their calls to the owner take about 60%, etcd 13%, the streams 7%, rendering 2.5% and the scheduler 1%.
So the estimate for admission is 20 ms per segment, on the low side like the others, and a shard counts such a channel five times. Shedding learns the streams' cost from the slots that they use or strand.

## Virtual time

Random schedules with 3 of 12 channels in low latency, and about five faults each:

| Build | Schedules | With a violation | With a stall | With a 160p30 gap although the owner did not fail |
| --- | --- | --- | --- | --- |
| 496cc6f | 112 | 0 | 0 | 9 |
| fdf2d7d | 150 | 0 | 0 | 2 |
| 1ca0129, with a hold-back of 4 s | 200 | 2 | 4 | 2 |
| a2b8438 | 148 | 0 | 0 | 1, before any fault |

The gaps that I traced had competing schedulers after the loss of the one that had all workers. The stalls at 10 s were those of the cold start.
