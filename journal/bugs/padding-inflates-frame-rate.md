# In low latency, a slow passage was measured as 240 fps

- **Found by** an independent test of media that started from public bug reports, by a model.
- **Symptom.** A source of 30 fps fell to 3 fps for 8 s. The playlists then declared 240 fps, and 160p30 dropped seven of eight frames for 3 s after the motion had resumed.
- **Cause.** Each slow part ends with [padding frames](short-stills-in-b-frames.md), 0.1 ms apart. The estimate of the frame rate ignored them only at a segment's end. The next segment inherited that rate, which set its frame divisor and added more padding.
- **Fix.** The estimate ignores every step of a padding frame. It is the one that a server applies to the segments of `push`, so both paths agree.
- **Cost.** None.
- **Test.** `TestPartsOfASlowPassageHaveNoHigherFrameRateThanTheSource`; 31 of its 63 cases failed before.

The same fix covers a find of an independent test of clients, by a model. GStreamer's `flvmux` gives the first three frames of a stream with B-frames the DTS 0. The segmenter puts them a tick apart, so the first part measured 34.3 fps,
and 160p30 omitted every second frame for 2 s. `TestPartsOfAStreamWithClampedFirstDTSHaveItsFrameRate` shows it.
