# A replaced SRT caller stayed connected for its latency

- **Found by** an independent test of [the fix for held frames](stalled-srt-stream-loses-held-frames.md), by a model.
- **Symptom.** A caller that ended cleanly in that time got no error, but 156 of its 180 frames were saved. A ban disconnected it after up to 3.2 s instead of 2 s.
- **Cause.** gosrt discards the packets that it holds when it closes, so the connection stayed open until their latency had passed.
- **Fix.** `ReleasePackets` advances the receiver's clock, so they are delivered at once, and the connection closes 0.5 s after the takeover. The same run fails in 0 of 12 trials instead of 12.
  A [clean end](next-stream-discards-clean-end.md) does the same.
- **Regression, fixed with it.** A successor's clean end now overtook a silent predecessor on another server, if both had a latency of 15 s: 120 of 190 frames were saved.
  An SRT stream therefore counts as sending, and as silent, by the packets that arrive, and not only by the frames that are read.
- **Rejected.** Sending a shutdown message around gosrt disconnects the caller, but leaves the successor waiting, and a clean end late.
- **Cost.** gosrt does not export its receiver, so it is reached through reflection; a test guards that. The last segments of a long latency are saved together, and compete for workers.
  A live stream that a short SRT stream replaces from another server is closed at that one's end, and loses the packets that it holds, as it does to an RTMP successor.
- **Tests.** `TestReplacedSRTCallerIsDisconnectedBeforeItsLatencyEnds`, `TestCleanEndDoesNotWaitForTheLatency`, `TestSRTStreamSendsAndIsSilentRegardlessOfItsLatency`.
