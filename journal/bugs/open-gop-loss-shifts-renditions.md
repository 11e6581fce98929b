# Dropped frames in an open GOP made renditions skip and freeze

- **Found by** an earlier test of dropped frames, by a model.
- **Symptom.** After the loss, a rendition ran about 14 frames ahead of its sound, and froze for as long at the segment's end.
- **Cause.** The decoder returned one picture out of order. FFmpeg then dates pictures by their DTS, which the worker had set 16 frames before the PTS.
- **Fix.** FFmpeg gets a constant DTS, so it keeps to the PTS, and a picture that comes too late is dropped.
- **Cost.** On such a segment, workers with and without the fix disagree about the pictures, so upgrade them together.
- **Tried.** `-fflags +igndts` froze the pictures after the loss instead.
- **Test.** `TestRenditionsOfAnOpenGOPRecoverFromDroppedFrames`.
