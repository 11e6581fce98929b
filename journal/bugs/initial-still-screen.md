# A stream with B-frames that began on a still screen was out of sync

- **Found by** an independent test of the timeline model, by a model, before release 0.4.0.
- **Symptom.** After one picture and a still screen of 14 s, from an encoder that delays 45 frames, the audio stayed 1.6 s early and lost 17 s.
- **Cause.** x264's first DTS precedes its PTS by the length of the first pictures. The first audio was compared with that DTS, seemed over 10 s ahead, and was realigned.
- **Fix.** It is compared with the first PTS too.
- **Test.** `TestStreamWithBFramesThatStartsOnALongStillScreenStaysInSync`.
