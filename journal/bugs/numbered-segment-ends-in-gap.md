# A numbered segment that ended in a video gap was refused

- **Found by** an earlier test of dropped frames, by a model.
- **Symptom.** If the last 2 s or more of a segment had audio but no video, it got 400. After a shorter gap it was listed too short, before a discontinuity.
- **Cause.** The duration was estimated from the video alone.
- **Fix.** If the audio has over 1 s more samples than that, and ends over 1 s after the video ([2 s with B-frames](numbered-gap-counted-twice.md)), the segment lasts as long as they do.
- **Cost.** None. With B-frames, FFmpeg puts the gap into the next segment, which is still refused if that makes it longer than 4.499 s.
- **Test.** `TestNumberedSegmentThatEndsInAVideoGapLastsAsLongAsItsAudio`.
