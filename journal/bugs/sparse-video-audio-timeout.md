# At 1 fps, an audio dropout held the segments for 10 s

- **Found by** an independent test of the timeline model, by a model, before release 0.4.0.
- **Symptom.** The playlist stopped for 12 s; in release 0.3.1, for 5.7 s.
- **Cause.** A video frame counted for only a fraction of a second towards the audio's timeout, so that a gap in both tracks would not.
- **Fix.** A step of up to 4 s counts whole if no audio arrived during it. The playlist stops for 6.6 s.
- **Test.** `TestSegmentsOfSparseVideoContinueThroughAnAudioDropout`.
