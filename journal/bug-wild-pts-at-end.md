# A wild PTS in a stream's last frames gets its segment refused (open)

- **Found by** `FuzzTimestamps`, run by a model. No real encoder has shown it.
- **Symptom.** One of the last frames has a PTS about 8 s after its DTS. The segment's silence then runs up to that PTS, and a server refuses the segment from `push` with 400.
- **Cause**, inferred from the timestamps. The segmenter keeps that PTS, which a pause could explain. The server's repair takes it back, and then finds audio over 2 s after the video.
- **Not fixed.** No fix was tried. Both would have to share one rule for a wild PTS.
- **Test.** `TestWildPTSAtTheEndLeavesAValidSegment`, an expected failure.
