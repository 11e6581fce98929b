# A dropout during a long video pause cut the rest of its sound

**Since 0.4.0.** [The timeline model](../timeline-model.md) has replaced this mechanism. The rest describes release 0.3.1.

- **Found by** a comparison of releases on seeded streams, by a model. Version 0.3.0 had it too.
- **Symptom.** A video gap of over 4 s lost all of its sound if over 1 s of that was missing.
- **Cause.** Only a gap with continuous audio counted as [a pause](video-pause.md).
- **Fix.** It also counts if over 0.5 s of audio plays in its first 4 s, and the audio's steps go forward and end within 1 s after the gap.
- **Cost.** Seconds lost or out of sync in 400 simulated streams each, including what a pause loses after 4 s:

  | Pause and dropout | 0.3.0 | Before | After | Streams that got worse |
  | --- | --- | --- | --- | --- |
  | Alone | 1,883 | 1,035 | 454 | 1 |
  | Repeated | 3,719 | 2,363 | 1,599 | 1 |
  | With a new latency | 2,702 | 2,061 | 1,664 | 3 |
  | With a jump | 5,103 | 3,219 | 2,952 | 3 |

- **Still open.** A jump of one track in the same pause can leave the sound out of sync; 72 of the last row's streams are worse than in 0.3.0. Realigning by the skew after the pause cut that row's total by half, but made 114 of 200 streams with a new latency worse. Their timestamps are valid, so it was not kept.
- **Test.** `TestAudioThatReturnsDuringALongPauseIsKept`, and the expected failure `TestAudioJumpInALongPauseWithADropoutIsRealigned`.

## Audio that returns after the pause

- **Found by** an independent test of recorded requests, by a model. Version 0.3.0 had it too.
- **Symptom.** If the audio stopped in the first half of the pause, its sound was cut, or played over the video after the pause and displaced that video's sound: 30 of 60 streams over RTMP and HTTP.
- **Cause.** Only a step showed a dropout, and that step arrived after the video.
- **Fix.** Audio that has stopped counts as a dropout too, in a gap of up to 15 s after evenly spaced frames. None of the 60 streams fails now.
- **Cost.** A video that stalls and then jumps ahead, by over 4 s in all, counts as a pause too, so it gets up to 3.5 s of silence. Of 1,200 streams with still periods and a video jump, 10 end out of sync instead of 8, and they lose 1,639 s of sound instead of 1,434.
- **Tried.** Without the two limits, 15 of those streams lost all later sound. Keeping the pause as an open step did not help. [A later fix](pause-after-video-gap.md) found the cause, and needs no evenly spaced frames.
- **Test.** `TestAudioThatStopsInALongPauseAndReturnsAfterItIsKept`.
