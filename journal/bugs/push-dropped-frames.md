# `push` exited on dropped frames

- **Found by** an independent test of ingest, by a model.
- **Symptom.** With 2.5 s of frames missing before a keyframe, the server answered 400 "audio PTS is outside the segment's video", and 120 of 525 frames were saved.
- **Cause.** The check of an upload ended the video at its last frame and ignored `exact_duration`. It also took the DTS and PTS to be close, which they are not at a gap with B-frames, so it could add silence to a complete track.
- **Fix.** The video's span is the union of its DTS and PTS, up to `exact_duration`.
- **Cost.** None.
- **Test.** `TestSparseVideoKeepsItsSound`. Every segmenter test, including the fuzzers, now requires that a server accepts each segment.
