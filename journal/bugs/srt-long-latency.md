# SRT with a long latency loses the end of a broadcast, or all of it

**Found by** independent tests of ingest and of the design, by models.

**How it showed.** With a latency of 8 s, 16.5 of 20 s were saved, and both sides reported success. With 12 s, the publisher was disconnected as silent.

**Cause.** Three timeouts assumed a latency of about a second: the wait for held packets at a shutdown (4.5 s), gosrt's timeout for a silent peer (5 s), which discards held packets, and the session's idle timeout.

**Fix.** The wait and the first idle period add the negotiated latency. gosrt's timeout is now longer than any latency, so the session alone detects silence, as for RTMP.
A shutdown that arrived before the connection was registered was missed; registration now excludes it.

**Cost.** A vanished SRT publisher is disconnected 10 s after its last frame instead of 5 s after its last packet.

**Tests.** `TestShutdownKeepsThePacketsOfALongLatency` (srt) and `TestSRTLatencyIsNotIdleTime` (ingest).
