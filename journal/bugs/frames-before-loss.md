# Renditions omitted intact frames around a loss

- **Found by** an independent test of dropped frames, by a model.
- **Symptom.** With B-frames, a rendition showed another picture in place of an intact frame just before dropped ones, or just after the recovery point that followed them.
- **Cause.** The picture order count wraps during the loss. FFmpeg then returns the pictures in its reorder buffer too late, and discards later ones until the count has caught up.
- **Fix.** For its decoder, the worker adds an offset to `pic_order_cnt_lsb` from the loss to the next IDR picture. It does so only if the count goes back, and `frame_num` or the PTS show a loss. The stored source is unchanged.
- **Evidence.** In about 1,100 losses with seven encoder settings, 428 frames before a loss were wrong, and now none is. From an open GOP's recovery point on, 1,254 were wrong, and now none is. No right frame became wrong.
- **Cost.** On such a source, a verdict of wrong pictures takes a third encode, so that workers without the fix are not accused. Their own verifiers [can still accuse](open-gop-loss-shifts-renditions.md) a worker that has it.
- **Tried.** Judging each run of B-frames alone left 14 frames wrong, where the loss ended at a frame to which no other refers.
- **Test.** `TestIntactFramesAroundALossAreDecoded`, `TestVerifyAccusesNoWorkerThatKeepsWrappedOrderCounts`, `TestRenditionsKeepTheFramesBeforeALoss`. The last one's source now has a constant bitrate: at 9 kbit/s, quantization alone exceeded its limit from the second frame on.
