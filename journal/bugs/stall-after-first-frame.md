# A stall after the first picture replaced 2 s of sound with silence

- **Found by** an independent test of ingest, by a model. Version 0.3.0 had it too.
- **Symptom.** In MPEG-TS with B-frames, both tracks continued 2.7 s after the first picture. The sound began only at the next keyframe.
- **Cause.** The gap ended the first segment before any audio frame had arrived. Its silence had a guessed configuration, which can change only at a keyframe.
- **Fix.** If a declared track has no configuration yet, the first segment waits for 1 s of video after a gap.
- **Cost.** Such a first segment is 1 s later, or up to two segments if the gaps continue and no audio arrives.
- **Test.** `TestAudioThatStartsAfterAnInitialStallIsKept`.
