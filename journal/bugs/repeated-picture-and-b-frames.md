# Still screens with B-frames stalled the playlist, or disordered frames

- **Found by** an independent test of the timeline model, by a model, before release 0.4.0.
- **Symptom.** A still screen of 25 s in a recording stopped the playlist for 26 s. One of 70 s showed the picture that follows it. Video that was 4.3 s late lost a frame.
- **Cause.** Repeated pictures could follow only the last frame that had arrived. That may be presented after the gap, or belong to an incomplete run of B-frames.
- **Fix.** `holdFrames` keeps such frames back, and the picture before them is repeated. A still picture that is itself a B-frame needs [lookahead frames](../still-b-frames.md).
  `delayFrame` kept overdue frames in order only near the start of a still screen, and now does near its end too.
- **Tests.** `TestSegmentsContinueThroughAStillScreenThatAPTSAnnounces`, `TestStillScreenInsideARunOfBFramesShowsItsOwnPicture`, `TestLateEndOfAStillScreenKeepsTheOrder`, `TestRepeatedPictureDividesNoRunOfBFrames`.

## The still picture is a leading picture of an open GOP

The picture before the run was repeated, because the lookahead frame is the recovery point: later jobs started there, and could not decode repetitions that refer to the previous GOP.
That frame's recovery point SEI now gets a reserved type, so the previous GOP continues up to the next recovery point (`TestStillScreenAmongLeadingPicturesShowsItsOwnPicture`).
A recovery point that starts the stream or follows a loss keeps its SEI: decoding must start there, and its leading pictures lack their references.
