# A wild PTS in a stream's last frames got its segment refused

- **Found by** `FuzzTimestamps`, run by a model. No real encoder has shown it.
- **Symptom.** One of the last frames had a PTS about 8 s after its DTS, and another one far before its DTS. A server refused the segment from `push` with 400.
- **Cause.** The segmenter raised the early PTS to its DTS only after it had checked the order, which left two frames with the same PTS. The server then derived all PTS anew, and found the silence over 2 s after the video.
- **Fix.** The segmenter raises such a PTS before it checks the order, so both see the same timestamps.
- **Cost.** None.
- **Test.** `TestWildPTSAtTheEndLeavesAValidSegment`.
