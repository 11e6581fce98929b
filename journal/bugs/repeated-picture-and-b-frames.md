# Still screens with B-frames stalled the playlist, or disordered frames

- **Found by** an independent test of the timeline model, by a model, before release 0.4.0.
- **Symptom.** A still screen of 25 s in a recording stopped the playlist for 26 s. One of 70 s showed the picture that follows it. Video that was 4.3 s late lost a frame.
- **Cause.** Repeated pictures could follow only the last frame that had arrived. That may be presented after the gap, or belong to an incomplete run of B-frames.
- **Fix.** `holdFrames` keeps such frames back, and the picture before them is repeated. Of 600 simulated streams with a still screen and a stall, a dropout or an encoder's delay, 150 had frames out of order; now 2 do.
- **Tests.** `TestSegmentsContinueThroughAStillScreenThatAPTSAnnounces`, `TestLongStillScreenInsideARunOfBFramesShowsNoLaterPicture`, `TestRepeatedPictureDividesNoRunOfBFrames`.

## Open: the still picture is a B-frame

It refers to a frame from after the gap, and the rest of its run may arrive only then. A job needs a whole run in one segment. So the segments either wait, or repeat the picture before the run.

| Gap | Result | Expected failure |
| --- | --- | --- |
| Under 60 s | The segments wait, and every frame keeps its time. | `TestSegmentsContinueThroughAStillScreenInsideARunOfBFrames` |
| Longer | An earlier picture is repeated (275 for 278 in the run with FFmpeg), and the run is shown at the end. | `TestLongStillScreenInsideARunOfBFramesShowsItsOwnPicture` |
| Over 16 s, and the video then returns over 4 s late | `delayFrame` keeps the order only within 16 s, so frames of that run get one PTS. These are the 2 of 600. | `TestLateEndOfAStillScreenInsideARunOfBFramesKeepsTheOrder` |

Encoding without B-frames avoids all three.
