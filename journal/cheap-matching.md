# Cheap matching, and what a saturated worker gets

Figures are from `sparecast sim` unless they say "real". "The seeds" are `busy-lenders.yaml` and 19 seeds of `benchmarks/search` without low latency or a server's loss, each on one server
at `--scale 0.2` for 95 s; from the threads on, two more with slow cores. A mean of them varies by about 0.003 with any change. These seeds were tuned on.

## Where the time goes

`busy-lenders.yaml` at full counts, on three servers: 60% of 6,800 slots fall to 0.4 of their speed from second 30 to 45. The unit is 10⁹ pixels per second. The limit is the smaller of capacity and demand (231).
The simulator counted each attempt's work: *useful* is that of a delivered slice, *extra* its threads and repeated decoding, *cancelled* that of an attempt without a result. *Published* goes by the time of the save.

| Seconds | Capacity | Before: published | useful | extra | cancelled | idle | After: published | useful | extra | cancelled | idle |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20 to 24 | 272 | 230 | 230 | 19 | 0 | 23 | 230 | 230 | 22 | 0 | 20 |
| 24 to 28 | 272 | 199 | 226 | 19 | 3 | 24 | 229 | 229 | 21 | 0 | 21 |
| 28 to 32 | 223 | 99 | 149 | 16 | 43 | 16 | 165 | 168 | 20 | 20 | 15 |
| 32 to 36 | 174 | 88 | 97 | 37 | 24 | 15 | 148 | 148 | 21 | 5 | 0 |
| 36 to 40 | 174 | 113 | 112 | 9 | 9 | 45 | 156 | 163 | 10 | 1 | 0 |
| 40 to 44 | 174 | 122 | 123 | 9 | 9 | 33 | 155 | 167 | 10 | 0 | 0 |
| 44 to 48 | 247 | 108 | 133 | 15 | 6 | 93 | 191 | 185 | 13 | 2 | 47 |
| 48 to 52 | 272 | 112 | 116 | 7 | 4 | 145 | 231 | 224 | 20 | 0 | 28 |
| 68 to 72 | 272 | 97 | 105 | 4 | 3 | 160 | 231 | 231 | 22 | 0 | 19 |
| `capacity_share` | | 0.522 | | | | | 0.972 | | | | |

Before, over half of the slots *waited*, beside 6,000 queued jobs. Now a third of the loss is the attempts that the slowdown overtakes, and most of the rest is extra work and the second that a recovery takes to notice.
[Real servers](speed-runs.md) agree within a point.

## The cause, and the design

The [budgets](bounded-matching.md) allowed 12,800 sizings a second. In a backlog each assignment sized 8 segments with up to 4 sets of renditions, so 500 assignments a second needed 16,000. The rest of the workers idled.

The budgets are deleted. Instead:

- A segment's frame boundaries and repeated pixels are computed once (`layout.go`), and a slice's work is linear in its frames. A sizing takes 0.35 µs instead of 3.
- One multiplication rejects a worker that could not finish even one part (`canFitOnePart`).
- A mismatch ends only with an offer that is 9% faster. On a starved server any better bucket had ended it, and sizings fell by half.
- The plan runs less often beyond 2,500 waiting segments. It only orders jobs, so it idles no worker.

Every remaining cost is a constant per segment, whose life is at most 8 s, and a segment costs its server 5 ms anyway. A starved server ticks less often. In eight starved runs (`server-loss`, 0.75 cores), matching took a mean of 124 million steps in the survivors' 68 s of CPU time. That is 2% at the simulator's 10 ns a step, and 3 to 4% at the 15 to 22 ns that a busy machine measured.

| `BenchmarkBacklog`, ms per tick of 10 ms | 300 segments | 3,000 | 30,000 |
| --- | --- | --- | --- |
| Release 0.4.0, whose budgets leave work undone | 0.42 | 0.60 | 1.68 |
| Now | 0.04 | 0.34 | 1.15 |

## Each change by itself

Each row is measured against the row above. `busy-lenders` is one run, and varies by 0.005.

| Change | The seeds | `busy-lenders` | Gaps in 160p30, all seeds |
| --- | --- | --- | --- |
| Before | 0.901 | 0.861 | 971 |
| No budgets, and [speeds from progress](speed-changes.md) | 0.920 | 0.922 | 682 |
| A backlog's choice by waiting time instead of deadline | 0.921 | 0.919 | 734 |
| No repetition that costs more than its jobs; abort at a known slowdown | 0.924 | 0.930 | 712 |
| The controller's earlier restore, by its own entry | 0.933 | 0.951 | 842 |
| The same, with two more seeds | 0.924 | 0.951 | 924 |
| Threads on a saturated worker | 0.931 | 0.953 | 673 |
| The threads' gain is learned | 0.932 | 0.962 | 608 |
| A choice from 20 segments instead of 8 | 0.937 | 0.964 | 576 |
| Delay costs 0.2 a second beside idle slots and 0.05 in a backlog, instead of 0.1 | 0.937 | 0.974 | 626 |

At full counts, removing the budgets alone gave 0.522 to 0.906; a fifth of the counts hides that. Over 400 of the last row's gaps are in two seeds whose surviving workers cannot encode even the lowest rendition.

**Threads.** Only slots that were free already counted, and a saturated host has one. So it cut 4 s GOPs into slices, the last of which decodes the whole segment again. A bundle may now wait for up to four slots, and is charged their idle time.
Starting at once on the first slot gained more (0.933 against 0.931, and 511 gaps), but exceeds `--slots` for up to 0.6 s. The worker now waits, so it also no longer exceeds them after a wrong prediction.

## What failed

| Attempt | Result |
| --- | --- |
| An optimal division: head or tail slices, with the rest priced by dynamic programming on a typical worker, and segments chosen by comparative advantage (commit "Record the optimal division of a run") | 0.920 against 0.920, with 10% more attempts. With a fifth of the delay cost it gave 0.928, and up to 5 points on long GOPs, but 19 to 38 gaps in 160p30 instead of 3 in 100 mass losses. Its gain is the retry's margin. |
| Comparative advantage against a segment's present price | Late segments looked cheap and stayed late: 250 gaps instead of 17 in `lowest-only`. |
| A charge for the time in which the lowest rendition cannot be repeated | Fewer gaps at a slowdown, and 0.7 points less. |
| An urgent time that follows the lowest rendition's work | No change. |
| The slowest idle worker for a light segment | No change. |
| A margin for noisy encodes, with `encode_noise=0.15` | 0.907 against 0.904 with one deviation, and 0.878 with two. |
| The cut line as the signal for the lower delay cost | No change. |
| A short memory for the efficiency | No change, and a point less in `short-jobs`. |
| Encoding one lowest rendition in 32 alone, to learn the decode's cost | No fewer gaps, and 0.6 points less. |
| `plan_share` 0.5 to 100, `attempt_share` 0.5 to 0.8 | None was better. |

## What stands in the way

- **Long GOPs on slow cores.** A 1080p60 ladder takes 9 to 15 s on a core, and has 6.5 s. With one keyframe, a second slice costs 10% of a full ladder and 24% of a shed one, and threads cost 10% or more.
  `capacity_share` counts that as loss. In a constant shortfall of such channels, seed 25 has every slot busy, no miss, 8.6% of extra work and 0.90. Its limit is about 0.93; only a later deadline raises it.
- **The same GOPs at a loss.** Their end takes one core 2 s to decode, so no retry fits in a bundle's last seconds ([the bug](bugs/lowest-rendition-after-worker-loss.md)).
- **A loss destroys the work in progress,** which is about 4 s of the lost workers' capacity. The share counts it as achievable: 2 points for half of the workers in a run of 110 s.
- `lowest-only`, where the survivors can only just decode, has 3.3 gaps per run instead of 1.5 (32 seeds), nearly all in the first 5 s. Its cost of decoding is learned too low; why it got worse was not found.
- `short-jobs` with `encode_noise=0.7` has 0.16 transitions per minute instead of 0.15, and over 0.2 with about one seed in six. [That was fixed later](restored-checks.md#the-noisy-pool). Ignoring a noisy pool's deepest dips raised its share from 0.915 to 0.940.
