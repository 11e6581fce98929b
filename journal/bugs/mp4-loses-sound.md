# An MP4 file lost its sound after a change of the sample rate

**Found by** an independent test, by a model.

**Symptom.** A publisher returned with 44.1 kHz instead of 48 kHz. The MP4 file of the ban's evidence had only the earlier sound.

**Cause.** A track has one configuration, and frames with another were left out.

**Fix.** Each configuration gets a track, the newest first. A browser plays only that one; the HLS clip has all the sound.

**Test.** `TestEachAudioConfigurationGetsATrack`.
