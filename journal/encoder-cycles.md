# Where a segment's cycles go

This continues [encoder-effort](encoder-effort.md), with its terms. Profiles are from four vCPUs of a shared AMD EPYC VM with AVX-512 and without performance counters, where equal work varies by 10%.
x264's variants ran in one process, in turns of six frames, which is good to 3%.

## The table

Core-seconds per 4 s of the tuning gameplay in two slices, from `perf`. The reference takes 12.3.

| Stage | Before | After | Least | How the least was found |
| --- | --- | --- | --- | --- |
| x264 | 4.3 | 3.5 | 1.9 | Constant quantizer, `subme=1`, no B-frames or lookahead: 0.46 of the time at 720p60, for 22% more bitrate |
| Decoder | 1.6 | 1.35 | 1.05 | Alone and without any loop filter |
| Scaler | 0.43 | 0.27 | 0.14 | The AVX-512 filter on cached planes |
| Kernel | 0.5 | 0.35 | 0.1 | Zeroing 360 MiB, in the best profile. Fresh huge pages took up to 0.6 on this VM. |
| Loader, C library, worker | 0.2 | 0.15 | 0 | |
| Sum | 7.0 | 5.6 | 3.2 | |

A job computes throughout, so there is no waiting or tail to divide.
**The prototype's 18% over the FFmpeg program** were a heap that was never zeroed (isolation costs 2 to 10%), its scaler (4%), and no Go runtime or muxing (2%).

## Each change by itself

On the tuning clips; only the sum was measured on others.

| Change | Time | Bitrate, points | Taken |
| --- | --- | --- | --- |
| Own AVX-512 scaler | +2% of all | 0 | No |
| The same with a prefetch of the rows below (405fee58) | -4% of all | 0 | No: the benchmark's machines lack AVX-512 |
| One AVX2 filter for both passes, with a transposition | -2.5% of all | 0 | Yes |
| No loop filter on unreferenced source frames; on all B-frames | -8%; -12% of the decoder | +0.1; +0.7 | Yes; economy |
| Timer slack of 50 ms, against the Go monitor's wake-ups | -1% of all, a fifth of the context switches | 0 | With 10 ms |
| Lookahead of 12 instead of 20 frames in motion | -5% of x264 | +0.3 | Yes |
| `me=dia` | -1.5% | +0.4 | Yes |
| `subme=2`; `subme=1` for the P-frames of 720p60 | -9%; -13% | +1.5; +3.3 | The latter |
| `subme=0` for B-frames | -18% | +7 | No |
| No `mbtree` or lookahead | -15% | +3.7, and above the cap | No |
| Desktop: a buffer of 2 s for the same credit, at 360p30 | 0 | -34 | Up to six times the credit |
| Desktop at 720p60: `qcomp=0.3`; `ref=2`; `deadzone-intra=6` | 0 | -10; -6; -2 | Yes |
| Desktop: `subme=0` at 720p60 | -12% | +14 to +23 | Economy |
| Whole segments: gameplay; desktop | Not measured | -0.1 to -0.8; -10 to -26 | The scheduler decides |

The first scaler was slower than zimg: 85% of its vertical pass waited for rows that the decoder had written several frames earlier.
No gain: x264 without AVX-512, a higher quantizer for B-frames, `chroma-qp-offset`, `nr`, CAVLC, sharper or Lanczos scaling, the decoder's error concealment.
Not built: a measure of motion (x264's slice quantizer is that of one corner), and skipping a desktop's unchanged frames (x264 cannot omit a picture, and its `mb_info` needs direct calls and P-frames).

## Results

[The manual](../docs/ffmpeg.md#cost-and-quality) has the three clips; gameplay took 0.58 of the reference before. The last step, `subme=1` at 720p60 and a wider search at 360p30, was chosen after seeing them and the demo's seconds 32 to 48, where 360p30 had +5.5% and now has +3.5%.
With the AVX2 scaler it changed the CPU time on this VM by less than the noise. Seconds 48 to 56 were rendered afterwards: 0.46 and +3.2%, economy 0.42 and +12.7%, slow 0.86 and -9.2%, in one run.

Every run in a cluster, on one 32-vCPU VM without AVX-512, with 24 to 44 s measured. The last four rows ran in pairs on its halves.

| Trial | Channels against the reference | 720p60 on time, or the result |
| --- | --- | --- |
| Gameplay before the last step, 28 cores | 2.09, 2.06, 2.08 | 82, 78, 84% |
| With economy, before the last step | 2.64, 2.65, 2.66 | 63, 64, 59%; the work done equals 2.1 |
| Gameplay | 1.98, 1.95, 2.03 | 100, 100, 93% |
| 2, then 7 of 14 hosts vanish | 1.73, 1.79, 1.82 | `capacity_share` 0.98, 0.85, 0.90; `missed_share` 0.05 to 0.09, none of 160p30 |
| High detail, 14 cores | 1.83, 1.71, 1.87 | 83, 90, 82%; the work done equals 1.6 to 1.7 |
| Desktop, 14 cores | 1.75, 1.78, 1.73 | 79, 70, 80%; 1.5 to 1.6 |
| Zipf 1.1, 13 channels on 20 cores | 2.06, 2.09, 2.02 | 100%, with economy for 20, 6 and 0% of the viewers |
| The host's bursts on all 8 cores, 0.6 s apart | 1.59, 1.60, 1.54 | They took 40, 42 and 29% longer |

The largest encoder had 202 MiB for gameplay and 229 for the desktop. The viewer-weighted bitrate was not compared with release 0.3.1's; it is probably higher, because 720p60 of the manual's gameplay needs 6 points more than before this work.

## What stands in the way

- **x264 trades at a fixed rate.** From `subme=0` to 6, a point of bitrate buys 2 to 5% of its time. The gameplay has 2 points left.
- **Economy and desktops are bound by the decoder,** the scaler and fresh memory: 2.1 of the 4.3 core-seconds that 2.6 times allows at a utilization of 90%.
- **A cluster** loses 1.4% in the worker and 2 to 3% to whole channels. Its calibration drifts by 10%, which is also the spread of the loss trials.
- **The lender's slowdown** comes from [the kernel's load balancing](bugs/bursts-wait-beside-idle-encoders.md), and release 0.3.1 has it too. The encoders kept 2.5 of 8 cores during a burst. [Brief pauses](burst-pauses.md) later halved it.
