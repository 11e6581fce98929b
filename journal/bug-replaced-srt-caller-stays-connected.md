# A replaced SRT caller stays connected for its latency (open)

- **Found by** an independent test of [the fix for held frames](bug-stalled-srt-stream-loses-held-frames.md), by a model.
- **Symptom.** A caller that ended cleanly in that time got no error, but 156 of its 180 frames were saved. A ban disconnected it after up to 3.2 s instead of 2 s.
- **Cause.** gosrt discards the packets that it holds when it closes, so the connection stays open until they are read. Release 0.3.0 closed it at once, and saved fewer frames.
- **Not fixed.** No fix was tried. The wait should end at a ban, and include the packets before a clean end.
- **Test.** `TestReplacedSRTCallerIsDisconnectedBeforeItsLatencyEnds`, an expected failure.
