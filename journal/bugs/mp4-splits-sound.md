# Browsers played only part of an MP4 file's sound

**Found by** an independent test of specifications, by a model.

**Symptom.** After 12 s at 48 kHz and 8 s at 44.1 kHz, the first track had 12 s.

**Cause.** Each configuration had its own track, and browsers play one.

**Fix.** The server [converts](../mp4-audio.md) the sound to one configuration.

**Cost.** CPU time and one more lossy encode, only for the converted part.

**Test.** `TestFirstAudioTrackHasAllSoundInSync`, `TestConvertedBlocksSoundLikeTheOriginals`.
