# Frames dropped at a segment's end leave a long DTS step (open)

- **Found by** the project's tests of players, written by a model. It remains from [dropped frames with B-frames](bug-dropped-frames-with-b-frames.md).
- **Symptom.** Chromium's own player skips 0.5 s, and `hlsdemux2` pauses for 0.6 s.
- **Cause.** `LimitDTSSteps` spreads a gap over the following frames, and the segment ends before it is used up.
- **Tried.** A second pass that raises DTS backward from the next segment's, as far as the PTS allows. With three dropped frames it repaired two of four failing positions with three B-frames, and not the one with two.
  Carrying the rest into the next segment would move that one's first DTS, on which its start and duration and the renditions' timestamps depend. That was not built.
- **Test.** `TestFramesDroppedAtASegmentsEndLeaveNoLongDTSStep`, expected to fail.
