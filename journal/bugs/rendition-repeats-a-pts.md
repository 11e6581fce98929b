# A rendition's PTS repeat or go back

**Found by** an independent test of the fixes of media, by a model. Release 0.4.0 has both cases.

## After a slow interlaced segment (fixed)

- **Symptom.** An interlaced source fell from 30 to 10 fps and recovered at a segment's end. The rendition's last field followed the next segment's first frame, and in some runs the segment was a gap.
- **Cause.** The last frame was taken to last as long as the segment's typical one.
- **Fix.** It lasts at most 1/23 s. **Cost:** below 23 fps, a segment's last field is shown slightly early.
- **Test.** `TestLastFieldOfASlowSegmentPrecedesTheNextSegment`.

## At a pause of a low-latency source (open)

- **Symptom.** A source with runs of three B-frames paused for 2.6 s. Shortly before the pause, the rendition lacked one frame, and had the next twice with one PTS.
- **Cause.** The part's length limit had cut it inside a run of B-frames, and a stream ended with that part. It lacked the run's last B-frame, so it encoded the later P-frame in its position. Its successor starts by rank, with that P-frame.
- **Not tried.** The first stream could date that picture earlier, but cannot tell a B-frame that is still to come from a dropped one.
- **Test.** `TestStreamThatEndsInsideARunOfBFramesRepeatsNoPTS` is expected to fail.
