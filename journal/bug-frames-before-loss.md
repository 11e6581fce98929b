# Renditions can omit the last intact frames before a loss (open)

- **Found by** an independent test of dropped frames, by a model.
- **Symptom.** In an open GOP, a rendition shows another picture in place of an intact frame just before dropped ones.
- **Cause.** The picture order count wraps during the loss, so FFmpeg returns the pictures in its reorder buffer late or never.
- **Tried.** Only [other timestamps for the decoder](bug-open-gop-loss-shifts-renditions.md), which repaired the frames after the loss. Decoding the frames before it in a separate process was not tried.
- **Test.** `TestRenditionsKeepTheFramesBeforeALoss`, an expected failure.
