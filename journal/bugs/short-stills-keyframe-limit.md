# Short still screens disconnected the publisher

- **Found by** an independent test, by a model, before release 0.4.0.
- **Symptom.** With a keyframe every 60 frames, five still screens of 3 s in one GOP ended the broadcast: "keyframe interval is at least 16.70 s". Five of 4.5 s passed.
- **Cause.** Only a step of over 4 s counted as a pause.
- **Fix.** For the limit, each step of over 0.25 s counts as one frame. Checkpoints bound the preroll of such a GOP. The reported interval still includes steps of up to 4 s, so it stays right at 1 fps.
- **Tests.** `TestShortStillScreensDoNotCountTowardsTheKeyframeLimit`, `TestPauseDoesNotExtendTheKeyframeLimitOfLaterGOPs`.
