# A few stalls repeated frames in a live playlist

- **Found by** an independent test of publishers, by a model.
- **Symptom.** With low latency and `reconnect_window: 5s`, a stream stalled four times for 2.5 s within one segment. 60 frames were listed twice.
- **Cause.** The [bound on an open segment's age](open-segment-holds-the-floor.md) was `reconnect_window` + 4.5 s. A stream or `push` then sends the whole segment again, so that none of it is lost.
- **Fix.** The bound counts a window of at least 24 s.
- **Cost.** With a shorter window, a slow publisher holds its objects up to 19 s longer per segment. The default is unchanged.
- **Test.** `TestShortReconnectWindowSealsNoSegmentOfAStallingPublisher`.

## A segment that takes longer than the bound

One stream was posted to three servers with the default bound of 34.5 s, and its third segment was slowed down (one run each):

| Option | GOPs of 2 s, in 44 or 60 s | GOP of 4 s, in 32 s | GOP of 4 s, in 44 s |
| --- | --- | --- | --- |
| Before | 99 and 83 frames twice | Right | 99 frames twice |
| End a segment that has been open for 12 s at its next keyframe | Right | Right | 99 frames twice |
| Also end it inside a GOP after 20 s | Right | No source in the recording's `master.m3u8` | The same |

- **Fix.** The second option, with 15 s. With 12 s, one stall of 13 s already shortened a segment, which `TestStreamRepeatsASegmentThatWasSealedDuringItsStall` refuses.
  With 15 s, the case of 60 s is right, but that of 44 s is repeated again, because the first part was itself late.
  Counting 16 s from the segment's first frame made both right in one run. It is the next step, and was not kept only because the tests of whole clusters had not finished with it.
- **Cost.** Such a stream has segments of one GOP, and at least 1 s, while it is that slow.
- **Still open** if no keyframe arrives between 15 s and the bound, and for parts that another program has cut. The rest of a GOP is a Dependent segment, whether it is cut before or after the seal.
  That costs a whole recording its source, which is worse than up to 4.5 s twice. A higher bound would only move the case, and hold the shard's objects longer.
- **Tests.** `TestPartsOfASlowStreamEndTheirSegmentAtTheNextKeyframe`, and the expected failure `TestVerySlowSegmentNeedsNoRepetition`.
