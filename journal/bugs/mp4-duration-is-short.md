# An MP4 file's video track declared too short a duration

**Found by** an independent test of media, by a model.

**Symptom.** 12 s at 2 fps with B-frames were declared as 10.92 s. A test of specifications also noted one sample description for all SPS.

**Cause.** The library subtracted the B-frames' delay from the duration, and supports one description.

**Fix.** The package builds the index itself, from the boxes of mp4ff. Durations come from the presentation times. Each set of parameter sets has a description, with its sample aspect ratio.

**Cost.** None.

**Test.** `TestTrackDeclaresItsDurationAndEachSPS`, and `checkClips` for the inputs of the ingest tests.
