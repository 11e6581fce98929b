# A large GOP was disconnected during a still screen

- **Found by** the design of [checkpoints](../timeline-model.md#still-screens).
- **Symptom.** If a GOP had over 28 MiB or 1,200 reference frames before a still screen, the publisher was disconnected once that GOP had lasted 19 s.
- **Cause.** A checkpoint repeated all of the GOP's reference frames inside one segment, which has at most 32 MiB with its own frames.
- **Wrong guess.** That checkpoints in several segments would have to start before the still screen. A frame needs a copy only when its own segment leaves the preroll, and segments leave it one at a time.
- **Fix.** A checkpoint holds as many references as fit, those that were output longest ago first. Each states its distance from the segment, and a worker merges the checkpoints of its preroll.
  A GOP of over 16 MiB gets them from 15 s on, which none reaches without a pause. The segmenter keeps up to 117 MB for such a GOP: 15 s at the highest allowed bitrate, and 25% more.
- **Tests.** `TestGOPLargerThanASegmentOutlastsAStillScreen` (94 MB, and 3,500 frames), `TestLargeGOPOutlastsAStillScreen`.
