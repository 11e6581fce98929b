# A rendition's PTS repeat or go back

**Found by** an independent test of the fixes of media, by a model. Release 0.4.0 has both cases.

## After a slow interlaced segment (fixed)

- **Symptom.** An interlaced source fell from 30 to 10 fps and recovered at a segment's end. The rendition's last field followed the next segment's first frame, and in some runs the segment was a gap.
- **Cause.** The last frame was taken to last as long as the segment's typical one.
- **Fix.** It lasts at most 1/23 s. **Cost:** below 23 fps, a segment's last field is shown slightly early.
- **Test.** `TestLastFieldOfASlowSegmentPrecedesTheNextSegment`.

## At a pause of a low-latency source (fixed from 20 fps on, with up to three B-frames)

- **Symptom.** A source with runs of three B-frames paused for 2.6 s. Shortly before the pause, the rendition lacked one frame, and had the next twice with one PTS.
- **Cause.** The part's length limit had cut it inside a run of B-frames, and a stream ended with that part. It lacked the run's last B-frame, so it encoded the later P-frame in its position. Its successor starts by rank, with that P-frame.
- **Fix.** A part lasts 493 to 580 ms, which at 30 fps holds three frame boundaries, so a run of four frames can miss them all. The part now takes the whole run if that ends within 75 ms more, and its DTS are lowered evenly to fit (`segmenter/partruns.go`). The next part's rise evenly again. No PTS changes, and the frame rate is estimated from the PTS then.
  That also removes the cause of [the hole at a change of supplier](hlsjs-stops-before-a-short-part.md).

| Option | Result |
| --- | --- |
| The first stream dates that picture earlier | Not built: the PTS would differ, but the frame would still be missing. |
| End the part before the run | Not built: it would be shorter than HLS allows. |
| Lower only the last 8 DTS | At 25 fps, hls.js moved about 12 frames in 50 s. It expects the step to the next part to equal the last one, which failed after a short last part. |
| **Equal steps in each part; a short one passes the change on** | hls.js and Shaka played the source and a rendition at 25 fps for 50 s without a stall or a moved frame (one run, as before the change). |

- **Cost.** Such a part is cut up to 75 ms later, and a segment's duration can change by as much.
- **Still open** for longer runs, near a gap in the video, and at the end of a GOP of over 4.42 s: the B-frame has not reached the worker when the part is due.
- **Tests.** `TestPartsHoldWholeRunsOfBFrames` and `TestPartsOfTheLongestGOPsNeedNoDependentSegment`. `TestStreamThatEndsInsideARunOfBFramesRepeatsNoPTS` is expected to fail.
