# A jump near a change of the latency left the sound out of sync

**Since 0.4.0.** [The timeline model](../timeline-model.md) has replaced this mechanism (`TestLatencyChangeDoesNotAffectAJump`). The rest describes release 0.3.1.

- **Found by** an independent comparison of releases, by a model. Version 0.3.0 realigned most of these jumps.
- **Symptom.** Over RTMP, an audio jump of 2 s while the video's delay rose left the sound 2 s late to the end.
- **Cause.** The skew after a step had to fit the range of earlier peaks. A rising latency made it miss that range, so the jump was ignored, or corrected together with the latency. An earlier latency widened the range, which hid backward jumps. A later one ended right corrections.
- **Fix.** Steps that took no time are undone exactly if that brings the skew nearer to the latest peak, unless a dropped backlog or a drift explains them. A correction ends only if that brings the skew nearer to the first peak, and one for a backward step does not end.
- **Cost.** None measured. Of 400 new simulated streams, 49 are damaged instead of 145. Version 0.3.0 damages 39, but also 315 of 400 valid streams with a dropped backlog, which all stay intact now. The rest is [open](one-track-jump.md#still-open).
- **Tried.** The same loose match for forward steps under 1 s realigned about 15 more, but damaged 6 more valid streams with a sudden delay.
- **Test.** `TestJumpDuringALatencyChangeIsRealigned`.
