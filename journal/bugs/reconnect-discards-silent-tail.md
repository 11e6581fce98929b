# A reconnect to another server discarded a silent stream's tail

**Found by** an independent test of recorded histories, by a model. 0.3.0 has it too.

**Symptom.** An RTMP publisher fell silent with its connection open, and reconnected to another server. 40 of the 72 frames that it had sent were saved.

**Cause.** The first server saved the tail after its idle timeout of 10 s. The successor's first segment closed the broadcast after 4 s.

**Fix.** A new stream's [announcements](reconnect-within-window.md) carry its arrival revision. A stream that has been silent for 1 s asks the owner every second
whether a later one is announced, and then yields as to a successor on its own server. With real processes, 71 frames were saved.

**Rejected.** A shorter idle timeout would disconnect publishers that recover, and FFmpeg does not reconnect by itself.

**Cost.** One call per second of silence. It needs format version 3, and takes up to 3 s, so a successor that is shorter than that, or faster than real time, [can still overtake the tail](next-stream-discards-clean-end.md).

**Test.** `TestSilentStreamSavesItsTailBeforeAReconnectToAnotherServer`.
