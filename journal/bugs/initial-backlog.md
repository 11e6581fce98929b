# Dropping a backlog that preceded the stream moved the sound

**Since 0.4.0.** Fixed by [the timeline model](../timeline-model.md) (`TestDroppedConstantBacklogMovesNoAudio`). The rest describes release 0.3.1.

- **Found by** a comparison of releases on seeded streams, by a model. Version 0.3.0 had it too.
- **Symptom.** An RTMP sender's video was 0.5 s late from the start, fell behind by 1.7 s, and dropped that backlog. The sound was 1.7 s late to the end, although every timestamp was valid.
- **Cause.** A drop counted as such only if it restored a skew that had been measured.
- **Fix.** Once a track has fallen further behind, the usual range includes the skew of tracks without any delay. Of 400 new simulated streams, 27 are damaged instead of 228 (0.3.0: 364).
- **Cost.** After such a delay, a forward jump of the late track is missed if it is no longer than the track's whole delay.
- **Still open.** Dropping a delay that has never grown measurably has the order of arrival of a jump, like [a loss at a sudden change of the latency](loss-during-latency-change.md#still-open).
- **Test.** `TestDroppedBacklogThatPrecedesTheStreamMovesNoAudio`, and the expected failure `TestDroppedConstantBacklogMovesNoAudio`.
