# Effort by frame type and content

This continues [bundled-encoding](bundled-encoding.md), with its terms. Tuning used 8 s each of OpenArena, two noisy Mandelbrot zooms and two generated desktops.
The second desktop had been the held-out clip until it showed +21%; `docs/ffmpeg.md` reports a third.

## Problem

The ladder should cost half of the reference at no more than +5%, and a detailed clip had needed +50%.

## Measuring

The machine's load was 2 to 3 times its cores, and CPU times varied by a factor of 1.5. So "cost" is 1.33 plus x264's share of `perf` samples over that of the decoder and the scaler in the same process. It is good to about 3%.
Several variants on one core, as before, cost each up to 80% more through their caches, and the reference only 30 to 55%, so that ratio understates.

## Gameplay

| Change from the row in brackets | Cost | Extra for 480p30; 720p60 | Taken |
| --- | --- | --- | --- |
| 1. Release 0.3.1 | 3.75 | +5.0; +5.7 | |
| 2. `rc-lookahead=20:dct-decimate=0` (1) | 3.79 | +3.2; +4.1 | Yes |
| 3. `subme=1` (2) | 3.11 | +9.8; +8.4 | No |
| 4. `subme=1` for B-frames only, through zones (2) | 3.41 | +6.0; +6.3 | Yes |
| 5. `subme=3` and `i4x4` for the other frames (4) | 3.49 | +5.4; +4.8 | Yes |
| 6. Deblocking every source frame, shorter zone text, no `i4x4` at 720p (5) | 3.39 | +3.6; +4.2 | Yes |
| `subme=0` for B-frames (5) | 2.96 | +16.0; +15.7 | No |
| `subme=3` without B-frames (2) | 3.37 | +3.8; +6.3 | No |
| `subme=1` with `p8x8` (2) | 3.32 | +7.3; +6.9 | No |
| Whole segments (2) | | +2.0; +3.3 | The scheduler decides |

No gain: `merange` 4 or 8, `trellis`, `cqm=jvt` (+16 points), `aq-mode` 1 or 3, `aq-strength`, `qcomp`, other dead zones, a sharper scaler, a buffer of 2 s.
One point of bitrate is worth about 4% of the CPU time, so **twice the reference at +5% was not reached**. Row 6's cost omits about 3% for the decoder.

Zones also make the lookahead cheap, which runs with the last frame's settings. x264 copies their text into an SEI message and charges it to the first frame: 4 KB took 9% from 160p30, which therefore has none.

With two threads the lookahead has its own, which keeps the dearer settings: 3.57 and +2.7. Zones for the P-frames instead gave 3.28 and +4.3 there, but with one thread saved 1 to 2% and cost a detailed clip 2 points. Not taken; it may pay for threaded outputs alone.

Economy gained one point for nothing (2.86, +15.3). `partitions=none` (2.84, +20) and `subme=0` with B-frames (2.97, +15.8) gained nothing: decoding and scaling are half of it.

## Other content

| Content | Change | Cost | Extra for 720p60 |
| --- | --- | --- | --- |
| Detail | 0.3.1 | 3.30 | -2.8 |
| | `direct=spatial`, `subme=4` but 1 for B-frames: taken | 3.17 | -10.0 |
| | `subme=4` for all frames | 4.21 | -14.6 |
| | Economy, before; with three B-frames, `direct=spatial` and the lookahead: taken | 2.83; 3.05 | +21.8; -7.2 |
| Scrolling desktop | Row 6's search | 2.82 | +23.8 |
| | `subme=1`: taken | 2.58 | +19.0 |
| | Also CRF 16 instead of 19: taken | 2.66 | +2.6 |
| | Instead `aq-mode=1`; `direct=spatial`; no B-frames | 2.6 | +7.7; +15.4; +45 |

A desktop costs the reference little, and half of our time is decoding and scaling, so no setting of x264 gives 1.8 times.

## Memory

A frame of lookahead takes 8 MB over the ladder. A fixed 20 took a detailed clip to 273 MiB, so the lookahead now gets what the SPS leaves: 20 frames for usual 1080p, 15 with runs of B-frames, 12 with 16 references, and 5 for a still 4K picture.
Those four took 219, 223, 227 and 201 MiB of anonymous memory.

## The effort `slow`

It is x264's preset with our rate control and a lookahead of 14. On the held-out gameplay it took 2.8 times the reference's CPU time in one run, for -12 to -19% of the bitrate. [Cheaper settings](slow-effort.md) have replaced it.

## Result

Channels per core against the reference on the held-out clips, in three runs with the variants taking turns of 0.4 s on one core. The machine was loaded throughout.

| Clip | 0.3.1 | The FFmpeg program | Resident | Economy | Target; with economy |
| --- | --- | --- | --- | --- | --- |
| Gameplay | 1.57-1.58 | 1.62-1.67 | 1.66-1.70 | 1.93-2.08 | 2.0; 2.6, **missed** |
| High detail | 1.38-1.39 | 1.44-1.49 | 1.46-1.52 | 1.65-1.69 | 1.8, **missed** |
| Desktop | 1.15-1.16 | 1.28-1.32 | 1.29-1.37 | 1.38-1.47 | 1.8, **missed** |

The held-out gameplay has 7 points of bitrate to spare, and the tuning clip has one. Choosing row 3 where the content allows would save about a tenth; that needs a measure of motion, which the source's frame sizes at a constant bitrate do not give.
Running the variants one after another was useless: equal work varied by 25%.
