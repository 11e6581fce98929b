# `push -` stopped reading its pipe after 80 s of an outage

- **Found by** an independent test of delivery, by a model.
- **Symptom.** With a keyframe every 2.5 s, an outage of 105 s lost 750 of 3,750 frames at the full pipe, and `push` exited with 0. It also did not read for up to 2 s at its start, while a silent server delayed the timeline.
- **Cause.** The queue held 30 segments, not 2 minutes. The segmenter waited for the timeline on the goroutine that reads.
- **Fix.** The queue is bounded by duration. That wait reads ahead, up to 32 MiB.
- **Cost.** Up to 2 minutes of media in memory with any GOP.
- **Tests.** `TestPipeIsReadThroughAnOutageOfTwoMinutesWithAnyGOP`.
