# A stream that stalled past the reconnect window was disconnected in low latency mode

**Symptom.** In an independent test, by a model, RTMP stalled for 12 s with a `reconnect_window` of 8 s. The publisher got `index 2 is already saved with different bytes`, and lost what it had buffered.

**Cause.** The end of the window had sealed the open segment, and the session still tried to extend it.

**Fix.** The session gives the whole segment the next index, as `push` does.

**Test.** `TestStreamRepeatsASegmentThatWasSealedDuringItsStall` in `test/virtual`.
