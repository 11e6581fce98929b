# A stream that started on a still picture lost sound, or its sync

- **Found by** an independent test of [the fix for low frame rates](low-frame-rate.md), by a model. Version 0.3.0 had it from about 1.9 s.
- **Symptom.** With a first frame of 1.2 s in MPEG-TS, the sound was 1.2 s out of sync to the end.
- **Cause.** MPEG-TS reveals the first frame only with the second, so its audio came first and was taken for the video encoder's delay. The true skew then looked like a jump.
- **Fix.** That decision waits for the second frame. `TestRandomPublishersStayInSync` has 20 seeds again; seed 14 shows the bug.
- **Cost.** None; no segment ends before the second frame.
- **Test.** `TestStreamThatStartsOnAStillPictureStaysInSync`.
