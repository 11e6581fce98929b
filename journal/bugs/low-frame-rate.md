# Low frame rates with B-frames lost sound and renditions

- **Found by** an independent test of ingest, by a model, and a review by a model.
- **Symptom.** At 1 fps with three B-frames, 3 of 12 renditions were gaps and 3.9 s of audio was 0.5 s off. An open GOP gave a segment of 6 s.
- **Cause.** Several rules assumed short frames: a PTS 4 s after its DTS was a jump, the last frame lasted 33 ms, audio counted as stopped after one long frame, and a lead of the audio over 3 s was "corrected". Dropped leading pictures left their time in the first segment. A segment that began with B-frames was given a wrong picture order.
- **Fix.** Only DTS decide what a jump is. Waits allow for the frames' length. Audio that covers the first picture keeps its timestamps, however far it leads. Pictures before the first reference picture have no order.
- **Cost.** Below 2 fps with B-frames, a segment waits for up to two more frames.
- **Test.** `TestSparseVideoKeepsItsSound`, `TestDroppedLeadingPicturesTakeNoTime`, `TestValidStreamsKeepEveryFrameAndItsTime`.
