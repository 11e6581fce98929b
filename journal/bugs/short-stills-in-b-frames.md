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

## One still screen of under 4 s

- **Symptom.** hls.js displayed no frame for as long as the still screen had lasted; also in release 0.3.1, and also without B-frames.
- **Wrong guess.** A PTS long after its segment's end. More lookahead frames would not have helped a source without B-frames.
- **Causes.** hls.js gives a segment's last frame the duration of the previous DTS step, and moves the next segment's first frames by the error. So a gap just before the last frame was played twice.
  Separately, a gap could leave a DTS step that Media Source Extensions refuse: it reached the DTS two frames late, or followed a B-frame that is decoded after the still picture.
- **Fix.** At 30 fps, a segment with a gap among its last four steps ends with four repetitions of its last picture, 0.1 ms apart (`padding.go`). Two would not suffice for a rendition of half the rate, and steps of 1 ms would raise a short segment's measured frame rate.
  A gap of over 1 s now precedes the DTS of the frames that follow it, and `bridgeGaps` applies to every gap of a segment, not only to one in its last 20 frames. Without that last change, about every second position of a gap of 2 s or more failed the test.
- **Failed.** Padding after a lookahead frame made the decoder drop pictures, and padding after a stream's first recovery point hid the `frame_num` of a dropped picture. Both get none.
  Equal picture order counts also made a server take a segment after a loss for irregular, so `hasWrappedOrder` now skips repetitions.
- **Checked** in Chromium with a static playlist of the source, and a still screen of 3.8 s at 14 positions: hls.js 1.7.5 froze at 4 before and at none after. Shaka and the native player froze at none after. Of seven cases of 2 s, one without B-frames froze before, and none after.
  After the last change, hls.js and Shaka also played the source and a rendition of four such streams at 30 and 60 fps without a freeze.
  Of 150 random FFmpeg streams with three gaps each, cut with and without parts, 141 segments ended with an error of over 0.25 s before. None of 300 streams has one now. No other browser was tried.
- **Tests.** `TestOneShortStillScreenLeavesPlayableSteps`, `TestPaddedAndBridgedStillScreensShowTheirOwnPicture`.

## A wrong still picture in parts

A part can end inside a run of B-frames, so the still picture may be in an earlier part. Repetitions showed the last picture of the open part instead, for the whole still screen.
They and the padding now follow `listPendingFrames` (`TestStillScreenInPartsShowsItsOwnPicture`). Random FFmpeg streams with three gaps each showed it: a segment's slice headers contradicted its PTS.
