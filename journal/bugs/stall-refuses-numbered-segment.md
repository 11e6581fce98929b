# A stall before a keyframe got a valid numbered segment refused

- **Found by** an independent test of [the check for audio jumps](one-track-jump.md#numbered-segments), by a model. No release had it.
- **Symptom.** After both tracks lost 1.2 s, the upload got 400 "audio PTS jumps", which ends a broadcast.
- **Cause.** The check compared only the tracks' lengths. These are also equal if the video loses as much at the segment's end.
- **Fix.** A jump also has to put the audio more than 0.5 s ahead of the video that follows it in the segment. Lost frames never do.
- **Rejected.** Requiring that the video continues during the gap still refuses a segment whose tracks stall one after the other.
- **Test.** `TestLostFramesDoNotRefuseANumberedSegment`.
