# Using all of the borrowed cores

## Problem

With timers, `capacity_share` was 0.95 to 1.00. `make bench-workers` was built to see what real workers deliver, and where the rest goes.
Release 0.2.3 on separate 8 vCPU AMD EPYC VMs, in percent of the capacity:

| Workers | Result | Useful | Repeated decoding | Encoder overhead | Returned slots | Idle while shedding |
| --- | --- | --- | --- | --- | --- | --- |
| Synthetic, 24 cores, load 1.2, three runs | `capacity_share` 0.816, 0.845, 0.790 | 79-85 | 0 | -1 to 4 | 1-6 | 12-16 |
| FFmpeg, 48 cores, 10 channels (0.73 of the reference) | 72% of 720p60 on time | 33 | 25 | 20 | 1 | 19 |
| The same, 7 channels (0.51 of the reference) | 67% | 22 | 17 | 12 | 2 | 34 |

"Useful" is priced at today's standalone encoder, so the older x264 settings count as overhead. With 7 channels the release shed although two thirds of the
cores were idle, so it has no channel count at 99% in that range.

## The budget

Simulated at scale 0.1 (small pools at full size), means of 2 to 8 seeds, as `capacity_share`. `24 cores` is three hosts at load 1.2, and `256, losses` is 32 hosts of which
16% and then 50% vanish while a quarter slow down. The steps are cumulative, on the first scheduler with bundles.

| Step | `preempt-half` | `noisy-capacity` | `busy-hosts` | `small-pool` | `few-machines` | 24 cores | 256, losses |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Release 0.2.3 | 0.976 | 0.958 | 0.956 | 0.904 | 0.939 | 0.921 | 0.924 |
| Bundles, old budget | 0.964 | 0.927 | 0.945 | 0.899 | 0.947 | 0.919 | 0.889 |
| No reserve (it was 0.8% + 25% / sqrt(slots)) | 0.978 | 0.949 | 0.956 | 0.941 | 0.975 | 0.962 | 0.900 |
| Rounding, occupancy, "a new low is no swing", delegation up to 39 workers | 0.982 | 0.976 | 0.969 | 0.977 | 0.987 | 0.991 | 0.941 |

Each mechanism removed from the later code, as `capacity_share` / `missed_share` / transitions per minute:

| Setting | `preempt-half` | `noisy-capacity` | `distant-workers` | `small-pool` | 24 cores |
| --- | --- | --- | --- | --- | --- |
| Defaults | 0.982 / 0 / 0.11 | 0.969 / 0.0001 / 0.04 | 0.964 / 0.0001 / 0.12 | 0.976 / 0.0027 / 0.28 | 0.985 / 0 / 0.06 |
| `rounding=0` | 0.982 / 0 / 0.11 | 0.970 / 0.0001 / 0.05 | 0.963 / 0.0001 / 0.13 | 0.953 / 0.0026 / 0.28 | 0.961 / 0 / 0.00 |
| `utilization=0.97` | 0.973 / 0 / 0.11 | 0.947 / 0 / 0.04 | 0.959 / 0 / 0.12 | 0.941 / 0.0026 / 0.30 | 0.961 / 0 / 0.00 |
| `drain_time=0s` | 0.985 / 0.0081 / 0.19 | 0.973 / 0 / 0.04 | 0.926 / 0.0170 / 0.28 | 0.978 / 0.0027 / 0.27 | 0.997 / 0.0012 / 0.02 |
| `restore_hold=0s` | 0.982 / 0.0001 / 0.11 | 0.977 / 0 / 0.53 | 0.944 / 0.0001 / 0.12 | 0.980 / 0.0030 / 0.30 | 0.984 / 0 / 0.09 |

- **Why no reserve is needed.** Each channel's work repeats every 4 s, so the queue is periodic rather than random, and a fraction of a second of it absorbs the phases.
- **Rounding up** makes one channel of a small pool alternate about once a minute. That is the price of 2.4 points.
- **The efficiency term is gone.** It lowered the budget for as long as any work was abandoned, down to 0.3, whether or not shedding helped. That is the likely cause of the
  0.68 that a run at ten times the peak had with a few overloaded hosts; that run was not repeated with only this change. `slow-hosts` (10% of the workers at 15% of their speed) has 0.999.
- **Noise.** With `encode_noise=0.12`, 24 cores had 0.921 when the budget followed the minima of the speed, and 0.977 with its mean over 8 s.

Failed:

- Averaging the speed also while workers join and leave: `noisy-capacity` fell from 0.975 to 0.945, because unmeasured workers dilute the mean.
- The mean with a reserve of 5 to 12% for very noisy pools (`short-jobs`, `encode_noise=0.7`): 0.33 to 0.69 transitions per minute. They need the minimum too (0.14).
  Half of the transitions that we tuned against were misses from a scheduler fault: once the lowest rendition had run alone, a backlog forbade the second decode that the others needed.
- Shedding only once the queue is predicted to grow, and caution after every shed: no change beyond the spread of the seeds.
- Keeping a worker's slots after its first late attempt: workers with false claims caused more gaps in 160p30.

## What real FFmpeg showed

The first run with bundles had 8% of 720p60 on time at 0.9 of the standalone rate; the simulator had predicted 100%. A trace of every attempt showed two causes.

- **Progress was counted at FFmpeg's output**, which is empty for the first 0.6 to 1.2 s because of x264's lookahead. The scheduler took that for a stall, aborted the attempt and
  quartered the worker's speed, which then condemned its other attempts. Progress is now the mean of the input's and the output's position, and an attempt keeps the expected time that it started with.
- **The capacity meter** charged a whole host to whichever attempts ran, and averaged over less than one round of them. It credited 24 cores with 70 to 95% of their throughput. Per slot, with
  windows that grow with the slots, simulated 24 cores with `encode_noise=0.12` went from 0.948 (worst 0.878) to 0.991 (0.980), and the meter lost half of its code.

[Bundles and slices](bundles-and-slices.md) has the third, a backlog that sustained itself.

## Economy and protection

Economy is one more step in the order that the line cuts, so it has the line's stability and needs no controller of its own. A protected channel takes its economy step only after all
others are down to the lowest rendition. The alternative, economy for everyone first, would save a few cores and lower the quality of exactly the channels that an operator has singled out.

## The runs on b4dbf38

Separate 8 vCPU VMs; trials of 68 s, of which 40 s are measured. [The summary](../docs/capacity.md) has the worst of each row.

| Run | Results |
| --- | --- |
| FFmpeg, full effort, 48 cores | 22, 24, 24 channels: 1.59, 1.75, 1.68 times the reference; 0.846, 0.919, 0.923 of our own settings |
| With economy | 30, 34, 31 channels: 2.13, 2.18, 2.14 times; 0.835, 0.878, 0.862 |
| Synthetic, 256 cores | 0.974, 0.976, 0.970 |
| Synthetic, 24 cores | 0.9498, 0.965; the third run was cancelled for the experiment below |
| Synthetic, 128 cores with losses | 0.912: encoder overhead 4.5, reserve 2.4, returned slots 1.0 |
| FFmpeg, 96 cores with losses | 0.80: encoder overhead 11.4, discarded 5.3, reserve 3.4; 26 of 960 segments of 160p30 missed |
| `bench`, one run each | `small-pool` 0.966, `few-machines` 0.982; at scale 0.15 `busy-hosts` 0.960, `slow-hosts` 0.994, `distant-workers` 0.918 (simulated: 0.967, cause not found) |
| 90693ca, for comparison | Synthetic, 24 cores: 0.816, 0.845, 0.790. FFmpeg, 48 cores: 72% on time at 0.73 times the reference, and 67% at 0.51 |

- **One channel is 4% of 48 cores**, and the calibration drifts by as much, so these runs cannot resolve the target of 0.90.
- **Slices on throttled cores are not solved.** With two channels on 16 workers of 0.4 cores, keyframes every 2 s gave 100% on time on earlier code and 40% here; every 4 s, 25% and 3%.
  These VMs were slower (3.1 standalone channels against 3.9 in the earlier run at 4 s), and 30 to 51% went to repeated decoding. A regression is not excluded.
- **Fixed on the way.** Locked threads in the synthetic encoder left 8% idle (0.913, then 0.973). After losses, real video collapsed to the lowest rendition alone, of which 25% was published.
- **Failed.** Huge pages and allocator settings for FFmpeg gained nothing. Two pipelined calls per thread of the synthetic encoder left the idle share at 2.8%:
  0.986, 0.992, 0.940 on 24 cores, which follows the calibration's error, and 0.901, 0.898 with losses. It was not kept.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

### The overhead of an attempt

Half a ladder takes about 3.2 core-seconds.

| Change | Gain | Kept |
| --- | --- | --- |
| No OpenBLAS threads, which Debian's FFmpeg loads if that library is installed, and which spin at each start | 0.07 to 0.2 s | Yes |
| One Go processor in the worker | Its share from 1.8 to 1.0% on three cores, but only from 2.1 to 1.7% on eight | Yes |
| Preloading the 25 libraries that define most symbols | 0.045 s | No: 3,000 symbols then come from another library |
| Huge pages for the heap; none at all; no `mmap` | Within 1% on 12 VMs | No |
| Synthetic: a process per thread, which never sleeps | Idle stayed at 2.8% | Yes, for the next row |
| Synthetic: idle priority only for the computing thread | Idle 1.0%; the scheduler changed at the same time | Yes |

Linking (0.1 s) and the kernel (0.15 s) remain, and limit a saturated pool to about 0.91 of a long-running FFmpeg. A resident FFmpeg would need padding frames to flush x264, and was not built then; [release 0.4.0 has one](resident-encoder.md).

The calibration took two minutes, so it ran only around a whole search. The standalone encoders now stay suspended, and run for 4 s each around every trial. They no longer pay for their start, which makes the comparison stricter.

### The runs on its final build

About 1,400 vCPUs ran tests at the time. 96 cores carried 53 standalone channels, against 65 an hour before, and the VMs' own and stolen time was 5% instead of 2%.

| Run | Results |
| --- | --- |
| Full effort, 96 cores | 43, 44 channels: 1.44, 1.46 times the reference; 0.806, 0.822 of our own settings. The third search was lost with its machines. |
| The same on an earlier build, quieter VMs | 59 channels twice: 0.910 with 98.98% on time, which fails, and 0.891 with 99.2% |
| Economy, 48 cores | 36, 35 channels: 2.06, 2.11 times; 0.858, 0.875. The third search was lost too. |
| Synthetic, 24 cores | 0.978, 0.999, 0.978 |
| Synthetic, 96 cores with losses | **Invalid:** 0.78 and 20 violations. The three servers' one disk of 32 GiB was full after 97 s. |
| Synthetic, 256 cores | **Invalid:** 0.25 and 43 violations, from about 54 s. The same disk would have been full by then; the logs were lost. |
| Synthetic with losses, earlier code | 64 cores, 148 s: 0.934. 48 cores, 88 s, before the changes to the encoder and the cut line: 0.883 |
| FFmpeg, 96 cores with losses | 0.763, 0.768, 0.793, with 2, 5, 5 of about 1,380 segments of 160p30 missed. On the earlier build: 0.817, and none |
| Throttled, keyframes every 2 s; 4 s | 80, 77, 73%; 40, 0, 53%, at 3.1 standalone channels. At 4.5, on earlier code: 100%; 83% |

- **Full effort is worse than on b4dbf38.** A half ladder took about 4 s, and 2 to 5% went to discarded attempts and repeated decoding, against 0.1% an hour before. The slower VMs may explain that; the commits in between were not ruled out.
- **The trials with losses are longer than before**, 148 s instead of 68 s, so the transients weigh less. Simulated, the synthetic one has 0.90 in 88 s. With FFmpeg, 17% of the hosts get busy instead of 25%, which would leave about as many cores as 160p30 alone needs.
- **The throttled run with 0%** left 36% of the cores idle while it missed 160p30. It was not traced, and is unexplained.
