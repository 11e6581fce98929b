# Lost transport packets left damaged or misdated audio frames

- **Found by** an independent test of SRT with heavy packet loss, by a model: a few audio frames were up to 256 ms out of sync.
- **Symptom.** 2,000 simulated losses of one or two SRT messages left 960 frames with foreign bytes, and 16 at a wrong time.
- **Cause.** The demuxer joined the bytes before and after a loss. If a frame header happened to follow, later frames were dated as if none was missing.
- **Fix.** An audio PES packet ends at a gap in its continuity counter, if its length is wrong too. Some muxers count wrongly, so the counter alone proves nothing.
- **Cost.** A loss of a multiple of 16 audio packets, or one that leaves the declared length, is not detected.
- **Test.** `TestLostPacketsLeaveOnlyIntactAudioFramesAtTheirTime`, `TestWrongContinuityCountersLoseNoAudio`.
