# Bundles, slices and threads

Figures are from `sparecast sim`, seed 1, as `capacity_share` / `missed_share`. The standard scenarios ran at `--scale 0.2`.
`real-ladder` has FFmpeg's proportions on 32 hosts of 8 cores: 8 core-seconds per ladder, a sixth of it decoding, and 20% too much demand.

## The problem

Commit 90693ca leased one whole job to one slot. That has three costs, and timers hid the first.

1. Each rendition fetched and decoded the source: 5.5 of 16.1 core-seconds with FFmpeg, and 2.7 fetches per segment.
2. A core that needs over 7.5 s for 720p60 could not do it at all: `slow-cores` had 0.55.
3. A first attempt took up to 4.5 s and its retry 3 s more, so the deadline could not be shorter than 7.5 s.

## The design

A lease is a *bundle*: a set of renditions, a range of eighths of the segment, and a thread count. It is sized when a worker becomes
available, for that worker. No segment is divided in advance, so nothing has to match jobs to speeds: the speed tiers, the affinity
rule, the queue per rendition and the pass for workers under notice are gone.

We first planned equal divisions (slice i of n). A retry in shorter slices, and a new owner that divides differently, both need
overlapping slices anyway. A job is therefore complete when any of its delivered slices tile it, which is a search over nine boundaries.

Slices wait in the memory of the server that schedules the job, and are joined and stored once. Storing each would double the writes.

## Each design by itself

One mechanism off at a time, with `--set scheduler.KEY=VALUE` and `attempt_share` 0.55. The last two columns are of `steady`.

| Design | `preempt-800` | `preempt-most` | `slow-cores` | `real-ladder` | the same, keyframes every 4 s | Attempts, fetches per segment | 720p60 p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 90693ca (deadline 7.5 s) | 0.988 / 0.0003 | 0.950 / 0.0114 | 0.549 / 0.020 | | | 4, 2.7 | 4,509 |
| All on | 0.986 / 0.0000 | 0.952 / 0.0107 | 1.000 / 0 | 0.957 / 0.008 | 0.905 / 0.016 | 2.07, 1.05 | 3,832 |
| Slices and threads, no bundles | 0.991 / 0 | 0.967 / 0.0052 | 1.000 / 0 | 0.576 / 0.000 | 0.572 / 0.001 | 4.71, 4.01 | 3,830 |
| Bundles and threads, no slices | 0.992 / 0.0017 | 0.934 / 0.0128 | 0.538 / 0.110 | 0.673 / 0.048 | 0.673 / 0.048 | 1.62, 1.62 | 5,300 |
| Bundles and slices, no threads | 0.986 / 0.0000 | 0.952 / 0.0107 | 1.000 / 0 | 0.953 / 0.006 | 0.901 / 0.016 | 2.07, 1.05 | 3,832 |
| No plan (`plan_share=100`) | 0.986 / 0.0000 | 0.953 / 0.0101 | 1.000 / 0 | 0.955 / 0.013 | 0.901 / 0.021 | | |
| No hedging | 0.986 / 0.0000 | 0.951 / 0.0121 | 1.000 / 0 | 0.953 / 0.012 | 0.901 / 0.020 | | |
| No cost learning | 0.986 / 0.0000 | 0.952 / 0.0107 | 1.000 / 0 | 0.724 / 0.022 | 0.632 / 0.028 | | |
| No assignment ahead | 0.982 / 0 | 0.944 / 0.0126 | 1.000 / 0 | 0.950 / 0.010 | 0.898 / 0.016 | | |

- **Bundles lose where decoding is free.** Separate jobs finish the low renditions early, so a mass loss destroys less, and fewer jobs need slices.
  That is worth up to 1.5 points with timers. It costs four times the source bytes, and 38 points with a real decoder, so bundles are the default.
- **Threads gain under half a point.** A slice at a keyframe costs 2 to 3%, a second thread 14%. They remain for long GOPs on an idle host.
- **Hedging** matters most for the lowest rendition: without it `busy-hosts` had 133 gaps in 160p30, against none.
- **Preemption** changed none of these runs. It remains for a pool of one slot, where a lost 160p30 slice would wait behind a new attempt.
- `attempt_share` 0.48, 0.55 and 0.62 gave 2.60, 2.39 and 2.23 attempts per segment in `preempt-800`, and 0.0094, 0.0107 and 0.0116 missed in `preempt-most`. The default is 0.58.

`speedups` are FFmpeg's wall times for one ladder with 1, 2 and 4 frame threads (7.9, 4.7 and 2.6 s), rounded.

## Failures and wrong guesses

**A backlog sustained itself.** The first version met every deadline that it could, by cutting late segments into eighths. With a real decoder an eighth
decodes 2.5 times too much, so the next segment was later still. After losing half of its hosts, `real-ladder` published 47% of capacity for 25 s. With FFmpeg on
24 cores at a load of 0.9, 8% of 720p60 was on time. Two changes ended it:

1. The plan charges a late segment for its repeated decoding, and gives it only the room that the others leave: 0.865 to 0.915 with one server.
2. While others wait, a segment may waste only 4% more than it would have without a wait. Otherwise it loses its highest rendition.

A lower `plan_share` alone did not help; it moved the threshold of the collapse.

**5.6 s is too short for slow cores.** Half a ladder takes 3.7 to 4.2 s with FFmpeg on our VMs, which leaves 0.8 s for waiting. On 96 cores at a load of 0.95 and
12% of noise, deadlines of 5.6, 6.6 and 7.2 s gave 0.966, 1.000 and 1.000; `real-ladder` had 0.886, 0.921 and 0.930. A longer deadline for all would break the 6 s
between appends, or delay every viewer. A default per encoder would be wrong for fast machines. So each segment gets an extension of up to 1 s, from the measured
time of half its ladder on a typical core, and its listing moves with it. It does not follow the load, because a viewer's delay must not grow during a shortfall.

**Slow to notice a slowdown.** The prior of 0.5 s in an attempt's pace never decayed, so a worker at a third of its speed looked 1.8 times slower. That was harmless
while 160p30 had its own short job, and left 34 gaps in `busy-hosts` once it shared a bundle. The prior now decays, and the lowest rendition is hedged alone when its bundle is barely in time.

**The first result came after 3 s** instead of 0.2 s, so short-lived workers were unproven for 5% of their life. A new worker's first slice is now short. Starting
with eight slots instead of four helped cold starts, but let workers with false claims cause 160p30 gaps, and was reverted.

**Costs from sums.** Nearly all bundles are alike, so a gradient step cannot tell decoding from encoding. A Kalman filter over the 18 costs can, but with a fixed noise of 15% it chased
real noise of 70%, and the cut line flapped (0.44 transitions per minute in `short-jobs`). It now estimates the noise. Content factors first drifted to 0.7 together with the speeds; their mean is now pulled to 1.

**Suspected workers count as no capacity.** That moves the cut line 0.6 s earlier after a mass loss: `preempt-most` missed 0.0112 instead of 0.0135, with no effect in `brief-pauses`.

## Small pools: one rule instead of substitutes

A server without workers used to probe random servers for a *substitute*, with four states, three timers and a second kind of delegation. Now it gives its jobs to the controller's server, which every view names
without a message; so does a server whose delegate has failed. Workers move to a delegate at once, since their attempts are adopted there.

Letting each worker hold a session with every server would remove the delegate too. We did not build it: two schedulers would assign the same free slot, and heartbeats would grow with servers times workers.

A slice in a lost server's memory would have to be encoded again, about 1.5 s later, and at 5.6 s there is no time for that. Its worker keeps it for 4 s and repeats the upload
if its session ends, with `Expect: 100-continue` because most of those jobs are complete.

## What the shorter deadline costs

In `decline`, no worker is left for 10 s. Segments of the last 1.9 s of that interval used to be rescued by the returning workers, and now are not: 0.010 missed instead of 0.007.

## The rules as built

Each bundle is sized for the worker that takes it, in eighths of the segment. It should take 58% of the time until the deadline, which leaves room for a retry in shorter slices.
Slices end at keyframes where they can. An idle host may get up to four threads instead, if that wastes less.
The server joins a job's slices, and stores the result once. Each job still has its own result, retry and gap.

| Topic | Behaviour |
| --- | --- |
| Order | Earliest deadline first, on the fastest available worker. With under 2 s left, the lowest rendition runs alone and first, and then preempts if it must. |
| Backlog | If the waiting jobs do not all fit, the highest renditions are left out, those of protected channels last. While others wait, a late segment may waste only 4% extra work to catch up. |
| Slow cores | If half a ladder takes over 2.8 s on a typical core, the deadline and the listing move later by the difference, up to 1 s. |
| Learning | The costs of decoding, of a slice and of each rendition; each channel's content; each worker's speed and transfer times. Once a second, an idle worker tries a job that looks infeasible. |
| Transfers | The next bundle is assigned one fetch time before a slot is free. |
| Leases | Any message renews a worker's leases. After 400 ms of silence its slices get a second attempt, and it is no capacity. After 1 s its attempts end. Irregular heartbeats extend both limits by up to 1.9 s. |
| Late attempts | One that its progress predicts late is hedged. A hopeless one is cancelled, and lowers its worker's speed. |
| Notices | A worker that announces its end keeps what fits in its grace period. It gets more only while no other worker has room. |
| Failures | After an input error, a bundle's jobs run alone; three errors reject a job. From its third consecutive error of its own, a worker is suspended for 0.25 s, doubling up to 32 s. |
| Failover | Running attempts continue, and their slices are forwarded to the new owner. A worker sends a slice again if the server that held it is lost. |

### False claims

A worker's speed, progress and slots are claims, which the server checks with its own clock.

- Capacity comes from valid results. While jobs wait, a worker is credited with at most about 1.05 times what it delivers.
- A reported speed counts up to 1.5 times the worker's fastest delivery, or the pool's typical speed if that is higher.
- A worker starts with four usable slots, and earns one per result.
- An attempt that ends over 1 s later than the claims predict halves the worker's slots, and replaces its speed by the measured one.
  That lasts 2 s, and four times longer with each repetition.

A worker that overstates its slots can still make a few jobs of each connection late.

## The rules of release 0.4.0

These replace the rows of the same name above.

- **Order.** The earliest deadline goes first, to the fastest free worker. In a backlog, a worker takes the segment that it finishes with the least waste, and the highest renditions are left out.
- **Leases.** A worker's slices get a second attempt after 400 ms of silence, or when its progress stalls or predicts a miss. While a quarter of the slots are free, so does the lowest rendition of a bundle that ends within 2 s of its deadline.
  A worker's leases end after 1 s, or up to 2.9 s if its heartbeats are irregular.
- **Errors.** A job's input is rejected once every worker with slots has failed it, or three that have delivered results and the one that delivered the channel's latest.
  If no worker that failed it has delivered a result, it also waits for a paused worker that has.
  A worker with three consecutive errors of its own is suspended, for up to 32 s. An input error is its own if another worker completes the job.
- **Oversized sources.** A channel that misses its lowest rendition while only smaller sources get theirs is suspended, and counts as no demand. A short probe, at once and then every 12 s, resumes it if the whole pool could encode it in time.
  If it still completes nothing for 24 s, the next probe waits for 2 minutes, or for more workers. A suspension does not apply to the channel's smaller sources.
- **Small pools.** A pool that was small even briefly gets one scheduler. That role goes to a server of much greater weight, or, while work waits or is shed, to the one that the most slots reach.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

### Cores too slow for half a ladder

FFmpeg on 16 workers of 0.4 cores with two channels had 40% of 720p60 on time with keyframes every 2 s, and 3% with 4 s. On faster VMs, and without the spinning of
OpenBLAS ([borrowed capacity](borrowed-capacity.md#the-overhead-of-an-attempt)), the same scheduler had 97% and 27%: the pool is near its limit, and the VM's speed decides. A trace of every attempt showed why the rest failed.

- **The controller saw no waste.** Efficiency left out each attempt of a segment that had been hedged, which was all of them, so it read 1.00 instead of 0.55 and nothing switched to economy settings.
  An attempt is now classified when it starts. With FFmpeg's start counted as progress, that gave 77% with 4 s.
- **The slice farthest from its keyframe went last**, although it takes longest.
- **A rendition that was left out of a bundle ran alone later**, with its own decode and ahead of fresh segments.

The simulator was given FFmpeg's measured costs, economy settings and 7% of noise. Means of 12 to 40 seeds, as `capacity_share`, for the pool above and one ten times as large:

| Change, from the state before it | 2 s | 4 s | 4 s, 160 workers |
| --- | --- | --- | --- |
| The right efficiency | 0.85 | 0.51 | 0.69 |
| The end of a run first | 0.92 | 0.63 | 0.67 |
| No second decode while few slots are free | 0.90 | 0.68 | 0.75 |
| A margin of three standard deviations, where efficiency is under 0.85 | 0.97 | 0.75 | 0.89 |

The margin in all pools cost 48 cores at a load of 0.93 up to a point. Without gain, and not kept: less reserve for the lowest rendition (0.68 for 2 s), no charge for delay under a backlog,
a plan that counts the efficiency, a later limit for urgent jobs, charging long attempts to the capacity, and ignoring one late attempt of a host whose others are on pace.
The plan's charge for a late segment's repeated decoding no longer changed any scenario, and was removed. Its exception for an overloaded lowest rendition stays: 8% of it is missed at a load of 1.08, and 27% without.
Frames before a slice that nothing refers to were already left out. Skipping the loop filter for 160p30 alone saved 9% of its CPU time and lost 0.3 dB.

**The lowest rendition on 96 cores** that lose two thirds and then slow down, simulated: 0.84% missed. A host that reported its slowness lost half of its slots as if it had lied (0.37% without that).
The plan ignored the segments yet to come (0.38% with 1.5 times the lowest rendition's work, and 1.5 points more misses above it). Both: 0.31%.

**One small channel** missed deadlines beside idle workers, because a slice's start was priced like that of 1080p: as much as that whole ladder. With four modelled encoders, 126 to 705 of 2,340 jobs were late,
and 0 to 7 with a price that follows the picture size. Repricing the workers' speeds and a better noise estimate added nothing.
Those workers gain nothing from economy settings, and the first bundle that counted on them lost its lowest rendition in five runs of five. The first ones are now sized as at full effort:
one run of three, at a cost of under a point in the first minute of a mass loss.
