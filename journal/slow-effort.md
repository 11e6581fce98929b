# Idle capacity for the most watched channels

## Problem

Cores that no rendition needs stay idle, while a tenth of the channels have 70% of the viewers at Zipf 1.1. Spending them must not cost a deadline, change the shed order, or flap.

## The settings

720p60 of the tuning gameplay, as x264's time and the bitrate for equal SSIM, against `subme=2`:

| Settings | Time | Bitrate |
| --- | --- | --- |
| `subme=6` for P-frames only | 1.26 | -6% |
| Also `p8x8`, `i4x4`, and `subme=2` for B-frames | 1.93 | -11% |
| **`subme=7` for all frames with those partitions** | 2.49 | -14% |
| Also `trellis=2` | 3.19 | -15% |

The whole ladder then costs twice the full effort, for 12 to 20% less than the reference at 720p60 and 360p30 of held-out gameplay. x264's preset `slow` had the same gain at five times, which no slot finishes in time without eight slices.
Each slice's IDR picture takes some back: 720p60 has -9.6, -7.8 and -3.6% in 2, 4 and 8 slices, against +8% at full effort. So sizing charges a cut inside a GOP, and a channel qualifies only if it needs at most three typical slots.

**A desktop gains nothing.** At full effort it fits into one slice (-26% at 360p30); slow needs two (-12%), and four would be worse than the reference (+26%). The servers do not know the content, so this remains.

## The line

| Option | Decision |
| --- | --- |
| One more action of the cut line | Rejected by reasoning. That line fills the whole budget and reacts within 250 ms, and about ten rules ask whether it is active. |
| Its own line, up to 80% of the budget | Built first. At load 0.7 it reached 60 to 70% of the viewers, and from 0.8 on it would reach none. |
| **Its own line, with half of the idle capacity** | Chosen: 71% of the viewers at load 0.8, 18% at 0.9. |
| Slow for the top beside economy for the tail | Not built. By arithmetic it is the better trade in a mild shortfall, but it lowers some channels' quality for an optional gain. |

The line rises only into capacity that was idle for 40 s, and falls at once. Any step of the cut line, saturation or a silent controller removes it. The scheduler also drops the effort of a job that has waited 250 ms or lost an attempt.

## Simulation

300 channels, Zipf 1.1, one seed, `model.slow_cost=2.1` and `model.economy_cost=0.8`. Cells are without; with slow settings. No run missed 160p30 or had a violation.

| Load, slots per worker, loss | Slow segments, their viewers | `missed_share` | 720p60 shed | Effort changes per channel and minute |
| --- | --- | --- | --- | --- |
| 0.8, 1, none | 10%, 71% | 0; 0 | 0; 0 | 0; 0.004 |
| 0.9, 8, none | 1%, 18% | 0; 0 | 0; 0 | 0.02; 0.03 |
| 0.8, 1, 16% | 5%, 51% | 0; 0 | 0; 0 | 0; 0.05 |
| 0.6, 8, 50% | 8%, 36% | 0; 0 | 107; 201 | 0.59; 0.70 |
| 0.8, 8, 50% | 2%, 23% | 0.0020; 0.0031 | 2,285; 2,207 | 0.50; 0.54 |

So a mass loss costs slightly more, since running slow attempts are not cancelled. The 99th percentile of a result's time rises from 3.8 s to 4.1 s at load 0.8.
`TestCoresGoWhereTheViewersAre` checks Zipf 1.1 and 1.4, idle and short of capacity.

## Real workers

Three channels of 480p30 gameplay had one worker of two cores, at a load of 0.35 to 0.4. Every 16 s, each channel's newest 360p30 segment was decoded; only slow settings divide predicted macroblocks there.

| Run | Result |
| --- | --- |
| Default worker, no segments fetched | All on time. The status had slow settings for 20% of the channels and 35% of the viewers on average. |
| Decoding on the worker's CPUs during the run | The worker changed its slots 15 times, so the cluster shed 360p30, missed 7 of 112 segments of 160p30, and selected no slow settings. |
| `--dedicated`, decoding afterwards | All on time. From the third sample on, **the most watched channel had 7,217 divided macroblocks per segment and 5% fewer bytes.** The other two never had any. |

[A trial with 1080p60](channels-per-core.md#bitrate-for-equal-ssim) selected it too.
