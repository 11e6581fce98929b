# An audio-only segment was not its parts

**Found by** an independent test of delivery, by a model.

**Symptom.** It had the same frames in other bytes.

**Cause.** Each request was multiplexed as a whole.

**Fix.** For low latency, the audio is extracted again from each pair of tables at which no frame continues, and so from each part.

**Cost.** Such a segment is as large as its parts, about 20% more.

**Test.** `TestAudioOnlyVariantNeedsNoWorker` and `TestPartAudioLosesNoFrameAtRepeatedTables`.
