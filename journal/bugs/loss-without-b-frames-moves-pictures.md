# Dropped frames delayed the video of a stream without B-frames

- **Found by** an independent test of [the fix for B-frames](loss-wraps-picture-order.md), by a model. Version 0.3.0 had it too.
- **Symptom.** With interlaced x264, 4 of 10 losses moved a PTS by up to 1.1 s, and all later video was up to 0.1 s late.
- **Cause.** The wrapped picture order count looked like B-frames without composition times.
- **Fix.** Increasing PTS count if a segment has no B slice and its SPS declares no reorder depth above 0.
- **Cost.** Reordered P-frames with neither composition times nor a declared depth are no longer repaired.
- **Test.** `TestDroppedEncodedFramesMoveNoOtherFrame`.
