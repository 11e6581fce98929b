# A replaced SRT stream lost the frames that followed a stall

- **Found by** an independent test of the fixes to streams, by a model. For a reconnect to another server, it is a regression of [the fix for a silent stream's tail](reconnect-discards-silent-tail.md).
- **Symptom.** With a latency of 4 s, a publisher stalled, caught up, lost its link and reconnected: 139 of 190 frames were saved. With a latency of 15 s, 4 s were lost without a stall.
- **Cause.** A [timer](reconnect-discards-srt-latency.md) estimated what SRT still held. It was limited to 10 s, and omitted for a silent stream, although silence describes the output of the receive buffer, not its input.
- **Fix.** A replaced connection is closed once it has delivered the packets that had arrived, as after a shutdown message. The timer is gone. The same run saves 189 frames in 18 of 18 trials.
- **Rejected.** Doing so in a drain or an isolation too. That caller is alive, so it would lose as many later packets, and reconnect one latency later.
- **Cost.** A successor on the same server waits for up to its predecessor's latency.
- **Test.** `TestReplacedSRTStreamKeepsTheFramesAfterAStall`.
