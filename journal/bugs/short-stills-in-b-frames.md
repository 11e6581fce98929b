# Short still screens in a run of B-frames made players skip

- **Found by** an independent test, by a model, before release 0.4.0.
- **Symptom.** After four consecutive still screens of 3 s, hls.js showed no frame for 4 s of motion, and Chromium's native player skipped up to 9.5 s.
- **Cause.** [Lookahead frames](../still-b-frames.md) and the correction of lagging DTS needed one step of over 4 s. Shorter steps add up: in a model, a segment held a PTS up to 8.1 s after its end.
- **Fix.** Both now apply to a step of over 1 s, if its run or the lag of a DTS exceeds 4 s. Such a still screen is planned once the DTS have passed it, without the rest of its run. The model's excess is at most 1.4 s.
  The picture is also repeated up to the DTS of a frame whose PTS is unconfirmed. With three still screens of 3.9 s, a segment is 4.8 s late instead of 8.7 s.
  Steps of up to 1 s may be the frame rate, so their run stays in one segment.
- **Tests.** `TestShortStillScreensInSuccessionKeepPicturesNearTheirSegment`, `TestStillScreenInsideARunOfBFramesShowsItsOwnPicture`.

## A rendition's last picture before a copy

The new test showed that a job repeated its previous picture instead of a segment's last one, if a lookahead frame was in its preroll. The decoder returns that frame last, and FFmpeg ends the stream at its PTS, so `fps` dropped the segment's last frame.
After a long still screen that frame was mostly a repetition. A job with a preroll now appends a clone before `fps`.

## Open: one still screen of under 4 s

After one of 3.8 s whose picture is the first B-frame of a GOP, hls.js displays no frame for 3.8 s of motion; also in release 0.3.1. Its run spans less than 4 s, so it gets no lookahead frames.
The cause in hls.js is not traced. The likely one is again a PTS long after its segment's end, which the expected failure `TestOneShortStillScreenKeepsPicturesNearTheirSegment` shows. A source without B-frames avoids it.
