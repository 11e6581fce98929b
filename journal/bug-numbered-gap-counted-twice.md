# A video gap before a keyframe was counted in two numbered segments (open above 2 s)

- **Found by** an independent test of [an earlier fix](bug-numbered-segment-ends-in-gap.md), by a model.
- **Symptom.** With B-frames, and audio that is cut at the keyframe's PTS, 16 s with two gaps of 1.5 s were listed as 19 s with two discontinuities. FFmpeg cuts at the DTS, and is not affected.
- **Cause.** The audio put the gap into one segment, and the DTS put it into the next.
- **Fix.** With B-frames, the audio decides the duration only if the segment would otherwise be refused.
- **Cost.** If such a sender drops 1 to 2 s of encoded frames instead, the segment is listed too short, as in 0.3.0.
- **Still open.** A gap of over 2 s is counted twice; 0.3.0 refused it. Only the next segment's first DTS tells it from dropped frames. A publisher that states the duration is not affected.
- **Test.** `TestVideoGapWithBFramesCountsInOneNumberedSegment`, and the expected failure `TestLongVideoGapWithBFramesCountsInOneNumberedSegment`.
