# An MP4 file's sound ran ahead after a gap

**Found by** an independent test of media, by a model.

**Symptom.** After 8 s of stereo, 6 s of mono and stereo again, Chromium played the last part 5.96 s early.

**Cause.** A gap in a track was one long sample. Chromium plays the samples back to back.

**Fix.** Silent blocks fill each gap. A gap or overlap counts only if eight consecutive blocks show it, so jitter drops nothing. At a discontinuity, the last picture stays until its sound has ended.

**Cost.** A few bytes per silent block.

**Test.** `TestFirstAudioTrackHasAllSoundInSync`.
