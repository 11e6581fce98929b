# Players stopped where audio appeared in a video-only stream

- **Found by** the project's own tests, written by a model.
- **Symptom.** hls.js, video.js and Chromium stopped for good at the first segment with audio.
- **Cause.** A MediaSource cannot gain a track.
- **Fix.** Every continuous stream has an audio track from its first segment, silent where the input has none.
- **Cost.** A video-only stream declares audio, and carries its silence.
- **Test.** `TestAudioTrackExistsBeforeAndAfterTheInputHasOne`.
