# A few stalls repeated frames in a live playlist

- **Found by** an independent test of publishers, by a model.
- **Symptom.** With low latency and `reconnect_window: 5s`, a stream stalled four times for 2.5 s within one segment. 60 frames were listed twice.
- **Cause.** The [bound on an open segment's age](open-segment-holds-the-floor.md) was `reconnect_window` + 4.5 s. A stream or `push` then sends the whole segment again, so that none of it is lost.
- **Fix.** The bound counts a window of at least 24 s.
- **Cost.** With a shorter window, a slow publisher holds its objects up to 19 s longer per segment. The default is unchanged.
- **Still open.** A segment that takes longer than the bound is repeated. Its rest is no valid segment: it lacks the parameter sets and the keyframe. Sending only that needs a new cut in the segmenter, which was not tried. The rest would be a Dependent segment, so new viewers would not be offered the source while it is listed.
- **Tests.** `TestShortReconnectWindowSealsNoSegmentOfAStallingPublisher`, and the expected failure `TestVerySlowSegmentNeedsNoRepetition`.
