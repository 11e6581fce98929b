# A display orientation SEI stopped the renditions

- **Found by** an independent test of ingest, by a model.
- **Symptom.** Every job failed with "output has 179 frames, expected 120".
- **Cause.** FFmpeg rebuilds its filters wherever a display matrix comes or goes, and they then repeat frames.
- **Fix.** The message is removed from the decoder's input. Browsers ignore it in the source too.
- **Cost.** None.
- **Test.** `TestOrientationMessagesDoNotStopRenditions`.
