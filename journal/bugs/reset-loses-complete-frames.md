# A reset of an MPEG-TS stream lost its last two complete frames

- **Found by** an independent test of the core, by a model.
- **Symptom.** 148 of 150 frames were listed, over HTTP and SRT.
- **Cause.** A failed read did not flush the demuxer.
- **Fix.** It flushes the complete frames, as `push` does.
- **Cost.** None.
- **Tests.** `TestResetOfATransportStreamKeepsItsCompleteFrames`.
