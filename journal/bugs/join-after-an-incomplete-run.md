# In low latency, the PTS goes back after a stream that ends inside a run of B-frames (open)

- **Found by** the last checked history of release 0.5.0, by a model, in 8 of 277 joins. Release 0.4.0 has it too.
- **Symptom.** A stream with three B-frames ends one or two frames after a part's boundary. Its successor's first PTS is then up to 6,000 ticks before its last one, behind a discontinuity. No frame is lost, and no player was tried.
- **Cause,** by reading. `cutAtEnd` adds the time of B-frames that never arrived, and measures the usual delay on the open frames. With parts those are only the incomplete run.
- **Not attempted.** Measuring that delay on the segment's earlier parts should fix it.
- **Test.** `TestPartsKeepIncreasingPTSAfterAStreamEndsInsideARunOfBFrames` is expected to fail.
