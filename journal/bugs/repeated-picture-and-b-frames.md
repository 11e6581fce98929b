# Still screens with B-frames stalled the playlist, or disordered frames

- **Found by** an independent test of the timeline model, by a model, before release 0.4.0.
- **Symptom.** A still screen of 25 s in a recording stopped the playlist for 26 s. One of 70 s showed the picture that follows it. Video that was 4.3 s late lost a frame.
- **Cause.** Repeated pictures could follow only the last frame that had arrived. That may be presented after the gap, or belong to an incomplete run of B-frames.
- **Fix.** `holdFrames` keeps such frames back, and the picture before them is repeated. A still picture that is itself a B-frame needs [lookahead frames](../still-b-frames.md).
  `delayFrame` kept overdue frames in order only near the start of a still screen, and now does near its end too.
- **Tests.** `TestSegmentsContinueThroughAStillScreenThatAPTSAnnounces`, `TestStillScreenInsideARunOfBFramesShowsItsOwnPicture`, `TestLateEndOfAStillScreenKeepsTheOrder`, `TestRepeatedPictureDividesNoRunOfBFrames`.

## Open: the still picture is a leading picture of an open GOP

Its lookahead frame is the recovery point. Later jobs start there, and could not decode repetitions that refer to the previous GOP. So the picture before the run is repeated, and the run is shown at the end.
`TestStillScreenAmongLeadingPicturesShowsItsOwnPicture` is an expected failure. Closed GOPs avoid it.
