# A part exceeded `PART-TARGET`

- **Found by** an independent test of media that started from public bug reports, by a model.
- **Symptom.** A source with B-frames fell to 1 fps, and its parts lasted 1 s instead of at most 0.58 s. Apple's player is reported to reject such a playlist.
- **Cause.** No picture was repeated inside a run of B-frames, so one frame outlasted its part.
- **Fix.** Such a step is divided evenly by repeated pictures (`segmenter/partrepeat.go`). Only a reference picture or the last decoded one can be repeated, so each repeats the first such picture from the one
  on the screen, with a PTS inside that picture's own time. FFmpeg decodes every picture of the input, in order, for 1, 3 and 5 B-frames, with and without a pyramid.
- **Failed.** A repetition at 0.5 s after the part's start gave steps of 0.3, 0.5 and 0.2 s, and twice the frames. One that did not wait for the next PTS left a keyframe 1 ms on the screen, after which Chromium discards a GOP.
- **Cost.** About one frame of 60 bytes per second in such a passage, and a part may wait for one more frame.
- **Remains.** A part of slow video can be under 85% of the target, such as 0.33 s at 3 fps. A repetition at 0.5 s would fill it, but with B-frames it would shorten a picture whose DTS step stays, after which Chromium discards the GOP.
  That was not built. `TestPartsOfSlowVideoHaveTheLeastDurationThatHLSRequires` is expected to fail.
- **Test.** `TestPartsOfSlowVideoWithBFramesStayWithinTheirTarget`.
