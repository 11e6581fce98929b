# A silent SRT publisher lost its last frames

**Found by** an independent test of publishing clients, by a model, as a lead from reading.

**Symptom.** The network to an SRT publisher failed after 11 s. FFmpeg timed out and reconnected to another server. 240 of about 330 received frames were saved.

**Cause.** gosrt's own timeout had been raised, because it discards held packets. That left the limit of 10 s without a frame, and by then the successor had closed the broadcast.

**Fix.** A connection ends after 5 s without any packet, as libsrt's does, or 1 s after its latency if that is longer. The same run now saves 328 frames.

**Cost.** None for libsrt's defaults. A quicker reconnect has [its own fix](reconnect-discards-silent-tail.md).

**Tests.** `TestSilentCallerIsClosedAfterItsLastPacketIsRead`, `TestKeepalivesAreNoSilence`.
