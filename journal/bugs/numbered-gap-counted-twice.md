# A video gap before a keyframe was counted in two numbered segments

- **Found by** an independent test of [an earlier fix](numbered-segment-ends-in-gap.md), by a model.
- **Symptom.** With B-frames, and audio that is cut at the keyframe's PTS, 16 s with two gaps of 1.5 s were listed as 19 s with two discontinuities. FFmpeg cuts at the DTS, and is not affected.
- **Cause.** The audio put the gap into one segment, and the DTS put it into the next.
- **Fix.** With B-frames, the audio decides the duration only if the segment would otherwise be refused, which takes a gap of over 2 s. Only the next segment tells that gap from dropped frames. If its first DTS precede the gap, and the saved segment before it lasts until the end of that gap, they are raised. No PTS changes, and a retry follows the saved segment.
- **Cost.** If such a sender drops 1 to 2 s of encoded frames instead, the segment is listed too short, as in 0.3.0. A segment whose DTS start with a gap of over 1 s takes one more request to the owner, whose answer has a new optional field.
- **Test.** `TestVideoGapWithBFramesCountsInOneNumberedSegment`, `TestLongVideoGapWithBFramesCountsInOneNumberedSegment`.
