# Audio that suddenly arrives later is partly lost (open)

- **Found by** a review of the manual's caveats, by a model.
- **Symptom.** A stream's audio stops arriving, and returns 4 s later than it was, with right timestamps. 46 frames, which are 1 s, are lost.
- **Cause.** A segment waits 2 s for its audio, and is then published with silence. Published bytes never change.
- **Open.** Until the audio returns, the stream has the bytes of one with a dropout, whose viewers a longer wait would stall. See [the model of the timeline](../timeline-model.md).
- **Test.** `TestAudioThatReturnsFourSecondsLaterIsKept` is expected to fail.
