# One decode, cheaper x264 settings, and right pictures

Figures are from a shared AMD EPYC VM with FFmpeg 5.1.9, in core-seconds per 4 s of 1080p60 at 6 Mbit/s, encoded as two slices.
"Extra" is the bitrate above the reference's for equal SSIM, for 160p30 / 360p30 / 480p30 / 720p60. The reference is one long-running
FFmpeg with `veryfast`. Tuning used 8 s of OpenArena gameplay, a noisy Mandelbrot zoom and a generated desktop; `docs/ffmpeg.md` reports other clips.

## Problem

Release 0.2.3 cost 1.25 times the reference, a third of it for four decodes. It started each segment 2 dB too low, lost captions, combed
interlaced video, and its colour range depended on the FFmpeg version.

## Measuring on a busy machine

The same command varied by 15% between cores and minutes, more than most settings. Running all variants at once on the same core
made two copies of one variant agree within 0.6%. The tables compare only within such a batch.

## The roofline

Of the economy ladder's CPU time, x264 takes 53%, the decoder 28% and zimg 8%. Loading FFmpeg's libraries takes 2.4%, the kernel 5.7% (mostly
first touches of frame buffers), and our Go code 0.8%. A long-running FFmpeg with the same settings costs 0.94 of two slices on gameplay.
Only a resident codec process could recover that, and the command line cannot start a new stream without exiting. Huge pages through `GLIBC_TUNABLES`, `asm=avx512` and `+fast` changed nothing.

## Each setting by itself

Full effort on gameplay, from 6.74 and +4.7 / +0.2 / +1.4 / +0.9%:

| Change | Cost | Extra | Taken |
| --- | --- | --- | --- |
| `me=dia` | 6.67 | +0.7 to +1.0 points | No |
| `rc-lookahead=6` | 6.66 | +0.5 to +1.1 points | No |
| `subme=1` with `i4x4` for 720p60 | 6.02 | 720p60 +4.6% | Only with runs of B-frames: too near 5% |
| `bframes=3` | 8.12 | +2.0 / +3.2 / +0.5% above 160p30 | Only for calm pictures |

Economy on gameplay, from 4.98 and +4.7 / +12.6 / +12.7 / +13.6%:

| Change | Cost | Extra for 720p60 | Taken |
| --- | --- | --- | --- |
| Deblocking every source frame | 5.06 | +13.1% | No |
| Deblocking no B-frame | 4.92 | +14.4% | Yes |
| `bframes=1` | 5.26 | +7.0% | Only for calm pictures |
| `partitions=none` | 4.84 | +19.4% | No |
| `subme=0`; with `bframes=1` | 4.58; 4.84 | +20.5%; +11.9% | No: over the limit; 3% for whole-pixel motion |
| No macroblock tree | 4.81 | +21.8% | No |
| Bilinear scaling | 4.93 | +16.4%, and +20.3% for 480p30 | No |

From other batches: bicubic `zscale` is cheaper than Lanczos (2.70 against 2.88 with the decode) and as good. `direct=temporal` gains 0.2 to 2 points,
`deadzone-inter=10` 0.3 to 1.6 (14 was kept), and `deblock=-1,-1` up to 0.5, all free. No deblocking at all in the decoder costs 15 to 25 points.

## The source as a first pass

- **B-frames.** The detailed clip needs runs of three (+13.6% for 720p60 with one, -6.9% with three), which gameplay pays 20% for and gains nothing from.
  `b-adapt=1` cost as much as always three. The keyframe's share of the bytes does not tell the two apart (0.11 s and 0.12 s), nor does the size of B-frames.
  The source encoder's own choice does: 74% B-frames against 49 to 71%. That margin is thin, but an error either way costs at most 20% of CPU or of bitrate.
- **The pulse.** Capped CRF with x264's default buffer start inverted it: the first frames were 0.8 to 3 dB too good. x264 steers the buffer to half full, so the start level above
  that is the keyframe's credit. A start of 0.6 left +0.1 to +0.4 dB and 0.4 gave -1.3. A desktop's keyframe needs far more (-2.7 dB at 360p30), so the credit follows the source keyframe's size.
  Taken on top of the full rate, it let one slice reach 146% of its bitrate; the other frames now pay for it.
- **Still pictures** get CRF 19 instead of 23: 2.3 dB for 40% more of very few bytes. This was changed after the reported desktop clip had shown the same low SSIM as the tuning clip.
- **Unsolved:** pure temporal noise survives only in keyframes. On the reported high-detail clip the step at a boundary is up to 1.8 dB above the reference's, which has half as many keyframes.
  CRF 15 to 23, `ipratio`, `qcomp` and `fast-pskip` changed that by at most 0.5 dB.

## B-frames and interchangeable segments

A reordered frame needs a DTS before its PTS, and a rendition must keep the source's first DTS. Squeezing the first DTS values together was rejected on paper: it leaves a hole at the segment's end, and uneven frame durations.
Ingest now adds a lead of 80 ms, and the encoder uses only the depth that the timestamps allow, so a pre-cut segment without a lead is still right.

## Slices

A part is valid MPEG-TS, and `Join` remultiplexes. Concatenating parts would need up to 15 padding packets per track and part: 10% of a 160p30 segment in eight slices.
A slice fetches only its GOPs if ingest muxed the source. Another muxer's tables, counters and audio packets may straddle a keyframe, so those sources are sent whole.

## Pictures

- **Captions** are moved in Go, because FFmpeg drops those of dropped frames. They go only on frames that are not reordered, so a parser that ignores reordering reads them right too.
  A slice in which an output has no frame at all, below 2 fps, loses its captions in that output.
- **Colour.** FFmpeg 5.1 converts full range and 9.0 does not. Converting explicitly would differ from the source in players that ignore a tag, so the filters see no tags, and a bitstream filter writes the source's.
- **The last frame** of a stream without timing information was replaced by its predecessor: `fps` drops a frame without a duration. The test with field pictures found it.
- **A wrong guess:** four colour tests failed on 5.1 and seemed to show a conversion in `zscale`. The tests' own `scale` from 1280 to 16 pixels had lost its matrix.
