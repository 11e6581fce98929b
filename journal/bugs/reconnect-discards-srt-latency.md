# A reconnect to the same server discarded what SRT still held

- **Found by** an independent test of fault histories, by a model. Release 0.3.0 has it too.
- **Symptom.** A publisher that reconnected within its SRT latency of 1 s lost about 0.6 s of frames that the server had received, on 40 of 40 channels.
- **Cause.** A replaced stream was read for another 0.5 s, whatever its latency.
- **Fix.** Its connection is [drained before it is closed](stalled-srt-stream-loses-held-frames.md).
- **Cost.** In a takeover, the replaced SRT publisher stays connected for that much longer.
- **Test.** `TestReplacedSRTStreamKeepsTheFramesWithinItsLatency`.
