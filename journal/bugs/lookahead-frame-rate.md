# Lookahead frames halved the frame rate of a rendition

- **Found by** an independent test, by a model, before release 0.4.0.
- **Symptom.** With `push` at 30 fps, 160p30 lacked every second frame of the segment that ended with [lookahead frames](../still-b-frames.md).
- **Cause.** Their DTS steps of 1 ms raised the mean rate above 33 fps. The segmenter omitted them, but not the server's inspection of an upload, nor a segment with parts.
- **Fix.** `media.EstimateFrameRate` itself ignores final steps of under 2 ms. Earlier ones still count, since a longer step follows a burst.
- **Tests.** `TestLookaheadFramesDoNotRaiseTheFrameRate`, also with parts, and `TestFrameRateOfUnevenTimestamps`.
