# The MP4 file of an open-GOP source has one sync sample

**Found by** an independent test of media, by a model.

**Symptom.** A keyframe seek to 29 s starts at frame 0. Exact seeks are right, but decode from the start.

**Cause.** Only IDR pictures were sync samples.

**Fixed in part.** A recovery point is a sync sample if no later picture needs a frame before it. That excludes intra refresh, and x264's open GOPs.

**Tried.** Every recovery point of an open GOP as a sync sample. FFmpeg's seek was then right, but in Chromium 156 a seek ended playback with `PIPELINE_ERROR_DECODE` for 16 files from the ingest tests' inputs, and also for a file from FFmpeg's own muxer.
After the I-frame, x264 removes the earlier reference frames by name. A decoder that has started there lacks them, and Chromium treats that as fatal, like `-err_detect explode`. Both programs use one demuxer, so no index can give them different sync samples.

**Rejected without a trial.** Removing those commands needs a larger picture buffer than the stream's level allows. An IDR picture before each GOP would be visible, or need an edit for each.

A slow seek is better than a failed one. **Test.** `TestSeekStartsAtTheLastRecoveryPointThatDecodes`; `TestSeekInAnOpenGOPWithBFramesStartsNearItsTarget` is expected to fail.
