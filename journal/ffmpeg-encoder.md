# Renditions that can replace the source

Figures are from a 32 vCPU AMD EPYC VM that was shared with other load, with FFmpeg 5.1.9.

## Problem

A fallback is another rendition's segment, listed without a discontinuity. So all versions of a segment need the same
timestamps, PIDs, audio and continuity counters, although each comes from its own process on another machine.

## Who handles timestamps

1. **FFmpeg**, with `-copyts`, a `setts` filter for the PTS-DTS offset, and padding afterwards. That worked in the trials before
   this code, for a constant offset. A wrap, a variable frame rate and a preroll would each need more options. Not built.
2. **Go.** FFmpeg gets video only, with PTS = presentation index x mean frame duration, and returns frames in order. Frame n then gets
   the source's (n x divisor)-th smallest PTS and DTS. Chosen: ten kinds of source pass one test, which numbers the frames by their
   brightness, with no code for any of them.

The mean duration, not the nominal one, keeps the bitrate true when frames are missing. Half-rate renditions count from each
segment's first frame, so a segment with an odd count ends with a short frame; a global phase would make the first PTS differ from the source's.

## Dropping frames before the decoder

A frame that is not encoded and that no other frame refers to need not be decoded. 160p30 from 1080p60 with x264's default B-frames,
three alternating runs: 1.62, 1.62, 1.78 s per segment without this, and 1.14, 1.17, 1.08 s with it.

## Whose fault a failure is

FFmpeg exits with 1 for a bad input and for a missing encoder. Matching its messages would depend on the version. Encoding a known sample
after the failure does not. A fault that comes and goes, such as a GPU's session limit, can still pass as an input error; the scheduler asks up to three workers.

## Who chooses the arguments

Arguments from the server would give its operator the files of every borrowed machine (`-vf movie=`, a second output), and a cluster's
machines differ in their hardware anyway. The server sends a preset from a fixed list.

## Truncation

A video PES packet need not declare its length, and trailing audio can vanish unnoticed, so counting frames misses some truncations. Two channels
with one format also have equal timestamps. A final null packet with the size and the source's checksum covers both for 188 bytes.

## What real costs did to the scheduler

Per output pixel, 160p30 costs ten times as much as 720p60 (1.2 s against 4.9 s per segment), because decoding dominates. With six one-slot workers and one channel:

| Observation | Cause | Change |
| --- | --- | --- |
| After the worker that made 720p60 was killed, the next 15 segments were all gaps, beside five mostly idle workers. | The others were measured on small jobs, so the job looked infeasible, and only an attempt corrects an estimate. | One infeasible job per second goes to an idle worker (`scheduler/explore.go`). The same test then lost no frame. |
| Four workers joined during a shed; nothing was restored in 90 s. | Only results prove capacity, and one worker sufficed for the admitted jobs. | While under 60% of the slots are busy for 12 s, idle slots count (`shedding/idle.go`). The restore came about 16 s after the workers. |
| One worker moved between two servers every 4 s. | The standby share of a server without demand was a fraction of a worker. | No standby share below one worker. |

The first two were added together, and the machine's load differed between runs (85 and 50), so their separate gains are not measured.
All three together in `sparecast sim --scale 0.2`, seed 1, as `capacity_share` / `missed_share`:

| Scenario | Before | After |
| --- | --- | --- |
| `lease-storm` | 0.972 / 0.0039 | 0.971 / 0.0041 |
| `preempt-half` | 0.975 / 0.0014 | 0.979 / 0.0014 |
| `preempt-most` | 0.953 / 0.0112 | 0.952 / 0.0116 |
| `noisy-capacity` | 0.946 / 0.0021 | 0.953 / 0.0024 |
| `decline` | 0.975 / 0.0072 | 0.975 / 0.0072 |
