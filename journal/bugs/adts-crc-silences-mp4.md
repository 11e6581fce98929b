# An MP4 file had no sound if the ADTS frames had CRCs

**Found by** an independent test of the archive, by a model.

**Symptom.** The files of a clip and of evidence had 0 of 564 audio frames, without an error.

**Cause.** The writer skipped each frame that a library's parser refused. That also dropped frames of several blocks, and other profiles than LC.

**Fix.** `aac.SplitBlocks` takes every frame that ingest accepts. It removes CRCs, and parses a frame of several blocks to find their ends.

**Cost.** None.

**Test.** `TestFramesWithCRCsOrSeveralBlocksAreSplit`, `TestFirstAudioTrackHasAllSoundInSync`.
