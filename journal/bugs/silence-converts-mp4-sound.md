# Generated silence made an MP4 file encode all its sound again

- **Found by** an independent test of the fixes of media, by a model, before any release had the bug.
- **Symptom.** After a connection without audio, 20 s of mono at 44.1 kHz and 52 kbit/s became stereo at 48 kHz and 204 kbit/s. By reading, HE-AAC would lose its high band.
  In a package test, AAC Main with prediction became silence in the first track, although it was most of the sound.
- **Cause.** The silence that ingest generates, by default in stereo at 48 kHz, counted for the track's configuration. The converted track always came first.
- **Fix.** Only blocks with sound count, and the silence is generated again in their configuration. A profile that cannot be decoded gets the first track if it has most of the blocks, as in release 0.4.0.
- **Cost.** In that last case, browsers do not play the shorter part.
- **Tests.** `TestGeneratedSilenceConvertsNoSound`, `TestFirstAudioTrackHasTheLongestSoundThatCannotBeConverted`.
