# An SEI at the end of a numbered segment took the next keyframe's timestamps

- **Found by** an independent test of 15 packetizations, by a model.
- **Symptom.** In five inputs with an SEI after each frame's slices, FFmpeg read the first frame of each later source segment without a PTS. The pictures and the renditions were right.
- **Cause.** The repair gave each such SEI to the next frame, but a segment's last frame has none. A player starts the next segment's first frame at that SEI, in a PES packet whose timestamps are taken.
- **Fix.** The repair moves that SEI before the last frame's slices. All five inputs now have 359 equal steps.
- **Cost.** During an upgrade, a retry of such a segment on a server of another release gets 409.
- **Test.** `TestSEIAtTheEndOfANumberedSegmentStaysWithItsFrame`.
