# `push` changed the sample rate when it continued a channel without audio

- **Found by** an independent review of changed tests, by a model. No release had it.
- **Symptom.** After a broadcast at 44.1 kHz, a video-only `push` had silence at 48 kHz. The test that forbade this had been weakened.
- **Cause.** `push` adds its own [silent track](audio-appears.md), and did not know the channel's audio format.
- **Fix.** `GET /v1/ingest/CHANNEL` also returns `sample_rate` and `channel_count`.
- **Test.** `TestAudioTrackSurvivesAReconnectWithoutIt`, restored.
