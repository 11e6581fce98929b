# Frames dropped at a segment's end leave a long DTS step

**Since 0.4.0.** Fixed for streams and `push`. Where no DTS can bridge the gap, the last picture before it is repeated after the earlier B-frame. That frame lasts for the gap, so a long step may follow it (`TestManyFramesDroppedInASegmentsLastBFramesLeaveNoLongDTSStep`, 27 positions). The rest describes release 0.3.1.

- **Found by** the project's tests of players, written by a model. It remains from [dropped frames with B-frames](dropped-frames-with-b-frames.md).
- **Symptom.** After three dropped frames, Chromium's own player skipped 0.5 s, and `hlsdemux2` paused for 0.6 s.
- **Cause.** `LimitDTSSteps` spread a gap over the following frames, and the segment ended before it was used up. It also limited neither the step after the frame that is presented last, nor that to the next segment.
- **Tried first.** A second pass that raises DTS backward repaired only two of five failing positions.
- **Fix.** That pass, and limits for both of those steps: the segmenter passes the next segment's first timestamps, and otherwise the last frame gets the median duration. A DTS may rise to just below its own PTS.
  With x264 at 30 fps and two or three B-frames, the failing positions fell from 8 to 0 for three dropped frames, and from 21 to 4 for ten. One fails for six.
  Neither player was interrupted in two runs of `dropped-last-frames`. `hlsdemux2` once paused for as long in a stream without dropped frames, so its pause may have another cause.
- **Cost.** A segment with raised DTS can have renditions with fewer B-frames.
- **Open.** If a B-frame from before the gap is decoded within a few frames of the next keyframe, no DTS inside the segment can bridge a long gap.
  Carrying the rest into the next segment would lengthen that one, and above 4.5 s cut it inside a GOP. That was not built.
- **Tests.** `TestFramesDroppedAtASegmentsEndLeaveNoLongDTSStep`. `TestManyFramesDroppedInASegmentsLastBFramesLeaveNoLongDTSStep` is expected to fail.
