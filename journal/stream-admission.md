# Admission of streams

## Problem

[Streams](streams.md) had none of the rules of whole jobs. Every lowest stream started, however full its worker was, none was preempted, and memory was not counted.
So low-latency channels [stayed without renditions](bugs/streams-stay-collapsed.md), [displaced protected ones](bugs/protected-channels-lose-to-streams.md) and [tripled a worker's memory](bugs/streams-exceed-worker-memory.md).
In a constant shortfall the cut line swung between restoring and mass misses, with a period of about 40 s.

## Design

| Question | Rule | File in `scheduler/` |
| --- | --- | --- |
| What fits? | A stream's load is the larger of its share of cores and of a slot's 256 MiB, plus what it needs to catch up. Streams fill 96% of a worker. | `streamload.go`, `streamplan.go` |
| Which worker? | At each segment, the least cost among the channel's own, the closest fits of an index, and a few others. Streams gather on full workers, and leave the others to bundles. | `streammatch.go`, `streamindex.go` |
| Who yields? | Higher tiers of the shed order, as streams or bundles. A preempted stream ends early, and resumes with the renditions that it keeps. | `tier.go`, `streampreempt.go` |
| And if the lowest do not fit? | The channels of the lowest ranks, with as much work as lacks a stream, are a tier of their own. | `tier.go` |
| How fast is a shared worker? | Streams compute from each part's save on, so the server derives their overlap, and divides the reported time by it. | `streamspeed.go` |
| What does the cut line see? | The efficiency of the current streams, averaged over 2 s, with 4% kept free. | `streamload.go` |

A stream's memory is estimated as 20 MiB, 20 bytes per source pixel and 50 per output pixel. That is 70 MiB for three renditions of 720p30, whose processes held 71.
Matching and reviewing streams took 5% of a core per server with all 3,000 channels in low latency, through a slowdown. A feed without a worker is retried at most 2,000 times a second in all, and at each new part.

## Results

`benchmarks/streams/run.sh sparecast sim --seed 7`: 3,000 channels of four kinds on three simulated servers, one run each. No parameter was tuned on this seed or at these counts.
Cells are `capacity_share`, and the segments of 160p30 with a gap among 46,500, before (70a3d63d) and after. "After" includes the changes of the same day to bundles and the controller.

| Pool | Standard latency, after | 10% low latency | 50% | 100% |
| --- | --- | --- | --- | --- |
| One slot, load 1.3 | 0.991, 4 | 0.962, 3 → 0.968, 1 | 0.829, 6 → 0.891, 1 | 0.756, 7 → 0.835, 4 |
| Four slots, load 1.6 | 0.992, 0 | 0.954, 2 → 0.950, 0 | 0.874, 4 → 0.897, 0 | 0.723, 25 → 0.896, 1 |
| One slot, load 0.8, 40% lost | 0.963, 3 | 0.941, 11 → 0.948, 32 | 0.784, 95 → 0.920, 64 | 0.831, 133 → 0.900, 123 |
| Four slots, load 0.85, slowdown | 0.967, 1 | 0.912, 165 → 0.956, 19 | 0.742, 826 → 0.907, 233 | 0.815, 2,188 → 0.873, 780 |
| Mixed and distant, load 1.1, pauses | 0.928, 14 | 0.862, 16 → 0.897, 16 | 0.780, 128 → 0.822, 38 | 0.721, 286 → 0.786, 113 |

Three runs fail the rule `no_recovery`: the loss at 100%, and the slowdown at 50% and 100%. The rule expects 720p60 to be complete at 1.15 times the demand, which streams' efficiency of 0.80 to 0.85 does not allow.
At 100%, the slowdown's run is back at its earlier share 8 to 12 s after the capacity.

## What each change gave

From `sim` at scale 0.2, or on pools of 3 to 12 workers.

| Change | Effect |
| --- | --- |
| Admission, closest fit, preemption and shared speeds together | Four slots at 100%: 0.71 → 0.89, and `missed_share` 0.063 → 0.008 |
| Efficiency over 2 s instead of 14 s | Loss at 100%: 0.75 → 0.84. By itself it raised the misses of a constant shortfall, 0.008 → 0.021. |
| No stream that mostly repeats a decode while parts wait | Mean of six pools 0.807 → 0.824 |
| One slow part does not end a stream; fill to 96% | Four slots at 100%: `missed_share` 0.022 → 0.003 |
| No successor beside a predecessor that is slower than its source | One slot at 100%: 0.79 → 0.82 |
| A margin of 1.2 for protected channels, and the loss from crowding | With `encode_noise` 0.1, their 720p60 missed 11 to 24 of 77 segments, and now 0 to 2. The pool's share falls by 0.04. |
| One surplus tier, instead of preemption by any higher rank | Lowest renditions at 1.2 times the capacity: 6% → 78% published. Each displaced channel had displaced the next. |
| The victims' last parts count in the plan | Gaps in 160p30 at 100%: 64 → 27 (loss), 56 → 19 (pauses), 223 → 165 (slowdown) |
| The capacity meter follows a stream's speed | 360p30 returns 6 s after the last of three slowdowns, instead of 30 s |

## What failed

- A cost that keeps light streams off workers with several slots: 0.844 → 0.838 to 0.841.
- A reserve of 2% to 7%, and other weights of delay and speed: within 0.005.
- Two attempts at the open bugs, of [slowdowns](bugs/slowdown-costs-lowest-streams.md) and [links](bugs/streams-exceed-worker-links.md).

## What stands in the way of 0.95

- **720p60 needs more than one core.** With its decode it takes 1.4. Several threads cost 10% in the model, and a stream of its own repeats a decode, which is 20% of the ladder. So whole ladders cannot exceed 0.91 on several slots, or 0.83 on one.
- **Keyframes 4 s apart.** One-slot workers then take two or three parts each, and each decodes from the keyframe. A longer extension would avoid that, at up to 2 s more delay.
- **No queue.** In a full pool, streams use 0.90 to 0.96 of the slots. The rest is too small for a stream, or is the margin without which parts are late.

Between unprotected channels, a lowest stream precedes a lowest whole job whatever their ranks, because a job carries no rank ([open bug](bugs/lowest-stream-precedes-lowest-job.md)).
