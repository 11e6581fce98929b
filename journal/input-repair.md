# Repairing inputs at ingest

**Problem.** Valid broadcasts came out damaged, out of sync or frozen: PES packets that do not hold one frame each, B-frames
without composition times, one track that restarts alone, audio that stops, open GOPs. Each was reproduced with FFmpeg or a
test publisher. Renditions copy the source's audio and timestamps, so a repair at ingest fixes every variant once.

The tests decode a signal that flashes and beeps each second (`TestSoundAndPictureStayTogether`, 41 faults;
`TestAnyFramingGivesIntactPictures`, 8), and allow 45 ms between the two.

## Decisions

- **Frames are found by start codes, not by PES packets.** That scans every byte. `BenchmarkSegment/Probe`, 3 MB, two runs each on a
  shared EPYC VM: 0.55 ms before, 1.13 and 1.24 ms after. `BenchmarkStreams`, CPU ms per MB, on the same machine under heavy load:
  RTMP 2.3 and 2.1 before, 2.1 and 2.3 after; MPEG-TS 2.1 and 1.9 before, 2.3 and 2.9 after.
- **A packet is read once the byte after it is known.** A stray byte may be 0x47. This replaced SRT's own aligner.
- **Presentation order comes from the slice headers.** If the PTS contradict it, each PTS becomes the DTS of a later frame. One rule covers
  missing PTS, missing DTS and inversions, and it runs per segment, so it delays nothing. mediacommon's `DTSExtractor` solves only the
  opposite problem, and not for interlaced video. Adding a constant delay instead failed: across a gap it put a PTS 0.5 s before its DTS.
- **A jump inside a GOP drops nothing.** The timeline continues and the next keyframe gets the discontinuity. Before, video resumed at that
  keyframe, up to 8 s later with x264's default, which drains a viewer's buffer.
- **A track that jumps alone is realigned by its order of arrival.** Nothing else relates the tracks then. See below.
- **Missing audio becomes silence,** also after a reconnect and in numbered segments. A silent AAC frame is 4 to 16 bytes and needs no encoder.
- **An irregular numbered segment is remuxed before it is stored.** The repair is deterministic, so retries stay idempotent. Regular ones stay
  unchanged. Segments are independent requests, so a lone jump in one is refused.
- **An open GOP is a Dependent segment that `Recovers`.** Its jobs decode the last GOP of the previous segment first. Dropping the leading
  B-frames instead would lose up to three frames at every cut.
- **Channel configuration 0 is refused.** Its layout is in a program config element that browsers do not accept.
- **Renditions stay below 75% of the source's peak video bitrate,** times the fourth root of their pixel share. The bitrate of the segment itself
  was rejected: a Dependent segment has no keyframe, but its rendition needs one.

## Realigning by arrival

Release 0.4.0 has replaced this with [the timeline model](timeline-model.md).

`TestRandomPublishersStayInSync` simulates 10 to 60 fps, audio in groups of up to 0.4 s and up to 0.7 s late, and still periods with up to 2 s
between frames. The first version lost sync in 66 of 300 runs with still periods *and no fault*: audio that arrives during a gap in the
video inflated the measured skew, which then looked like a jump.

| Change | Failures of 300 with still periods: no fault; audio dropped; both dropped |
| --- | --- |
| First version | 66; 86; 71 |
| Skew samples count only between closely spaced frames, and only those allow a jump under 4 s | 0; 4; 2 |
| A collapsed gap still widens the tolerance | 0; 0; 0 |

That version compared one frame's skew with the mean. Audio in groups of 0.4 s makes single samples differ by that much, so small jumps hid.
The *peak* skew of a second is exact to one frame. Each step now proposes the correction that undoes it, and the next peak decides.

| Out of sync, of 1,000 new seeds | Mean | Peak |
| --- | --- | --- |
| Constant rate: no fault, dropped or delayed frames, jumps from 1.5 s | 0 | 0 |
| Constant rate, a jump from 0.3 s in audio; video; both | 78; 33; 2 | 0; 0; 0 |
| Repeated jumps or losses, a later loss, a new latency, drift that steps back | | 0 |
| Still periods: no fault; audio dropped; both dropped | 0; 0; 5 | 0; 0; 0 |
| Still periods, a jump from 1.5 s in audio; video; both | 159; 414; 28 | 0; 16; 0 |
| Still periods, a jump from 0.3 s in audio; video; both | | 14; 22; 0 |

The command is `go test ./internal/ingest/segmenter -run RandomPublishers -seeds 1000 -first-seed 10000`. A lone jump in a stream with still periods may leave 0.2 s;
every other case must be exact. A stream needs one second of evenly spaced frames before the jump, or there is no skew to compare with.

- A reference that follows the recent skew would take a drifting clock's own correction for a jump. The reference is the range of all earlier peaks.
- Accepting only corrections that equal a step missed 80 of 200 small video jumps in still periods. A skew more than 0.2 s outside the range is now corrected after any step.
  The price: a publisher whose latency changes that much just when it loses frames is shifted until the latency returns. [That is now rarer](bugs/loss-during-latency-change.md).
- Numbered segments have no order of arrival. Refusing a forward step when both tracks hold equally much media also refused 4 of 100 valid segments with losses in both, so only backward steps are refused.

## In Chromium with hls.js 1.7.5

The longest time without a new frame, sampled every 0.25 s, one run each with FFmpeg workers:

| Input | Stall |
| --- | --- |
| Audio stops for 9 s; is missing after a reconnect; changes from 48 to 44.1 kHz | 0.3 to 0.5 s (24 s or for good before, for the first two) |
| Open GOP; intra refresh; 250-frame GOP; PTS equal to DTS | 0.3 s |
| Audio appears in a video-only stream; at a reconnect | 10.7 s; 8.3 s |
| The same, once the page replaces its MediaSource there | 1.0 s; 1.5 s |

A MediaSource cannot gain a track: without the page's help, hls.js, video.js and Chromium stop for good. So every stream now has a track from its first segment.
The cost is that a video-only stream declares audio. Numbered segments without audio stay as they are, because publishers may compare the stored bytes.

## Wrong guesses

- `recovery_frame_cnt` counts reference frames, not frames. With intra refresh and B-frames the decoder withheld a job's first picture.
  Only a test that decodes each segment from its preroll alone showed it; the comparison of renditions had passed.
- A PES packet that starts two bytes into a start code does not own that frame's timestamps.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

### Peak skew instead of mean skew

Release 0.3.0 compared one frame's skew with the mean. Audio in groups of 0.4 s makes single samples differ by that much, so small jumps hid.
The *peak* skew of a second is exact to one frame. Each step now proposes the correction that undoes it, and the next peak decides.

| Out of sync, of 1,000 new seeds | Mean | Peak |
| --- | --- | --- |
| Constant rate: no fault, dropped or delayed frames, jumps from 1.5 s | 0 | 0 |
| Constant rate, a jump from 0.3 s in audio; video; both | 78; 33; 2 | 0; 0; 0 |
| Repeated jumps or losses, a later loss, a new latency, drift that steps back | | 0 |
| Still periods: no fault; audio dropped; both dropped | 0; 0; 5 | 0; 0; 0 |
| Still periods, a jump from 1.5 s in audio; video; both | 159; 414; 28 | 0; 16; 0 |
| Still periods, a jump from 0.3 s in audio; video; both | | 14; 22; 0 |

These are runs of `TestRandomPublishersStayInSync`. A lone jump in a stream with still periods may leave 0.2 s;
every other case must be exact. A stream needs one second of evenly spaced frames before the jump, or there is no skew to compare with.

- A reference that follows the recent skew would take a drifting clock's own correction for a jump. The reference is the range of all earlier peaks.
- Accepting only corrections that equal a step missed 80 of 200 small video jumps in still periods. A skew more than 0.2 s outside the range is now corrected after any step.
  The price: a publisher whose latency changes that much just when it loses frames is shifted until the latency returns.
- Numbered segments have no order of arrival. Refusing a forward step when both tracks hold equally much media also refused 4 of 100 valid segments with losses in both, so only backward steps are refused.

[The timeline model](timeline-model.md) later replaced all realigning by skew.

### New inputs

114 new broadcasts of the known kinds ran through real servers and FFmpeg workers, over RTMP, SRT and HTTP: 1 to 120 fps, 8 to 96 kHz, OpenH264 and GStreamer's muxers.
Every variant was decoded and compared in pictures, flashes and beeps, pitch and captions. They found one fault, and all pass on the final build.

**Renditions of a nearly empty picture were gray.** Color bars at x264's default quality need 43 kbit/s, which limited the renditions to 10 to 27 kbit/s.

| Error of the four renditions of color bars, in levels | 160p30 | 360p30 | 480p30 | 720p60 |
| --- | --- | --- | --- | --- |
| Before | 81 | 81 | 81 | 26 |
| A floor of 0.2 bit/s per pixel | 81 | 0.8 | 0.7 | 0.5 |
| `qpmax=51` | 9.0 | 4.4 | 3.5 | 1.7 |
| Both, and at least 30 kbit/s | 1.8 | 0.8 | 0.7 | 0.5 |

`qpmax` for all outputs took noise to 447 kbit/s in a rendition that declares 338, so it applies only below 1 bit/s per pixel.
