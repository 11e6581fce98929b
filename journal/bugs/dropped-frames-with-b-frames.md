# Dropped frames in a stream with B-frames stalled players

- **Found by** the project's own tests, written by a model.
- **Symptom.** With 3 of every 157 frames dropped, Shaka and Chromium's own player stalled for 11 to 24 s of 60.
- **Cause.** An encoder puts the gap into the DTS two frames after the PTS. Media Source Extensions wait for a keyframe after a DTS step of more than twice a frame's duration.
- **Fix.** `LimitDTSSteps` moves the step to the frame that is presented for that long, in sources and renditions.
- **Cost.** None.
- **Test.** `TestLimitDTSSteps`.
