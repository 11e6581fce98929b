# Audio with timestamps in bursts lost half of its frames

- **Found by** an independent test of ingest, by a model.
- **Symptom.** If each half second of sound was dated within 50 ms, as by the wall clock at a read, 151 of 283 frames in MPEG-TS were kept.
- **Cause.** A demuxer dates the frames of a PES packet consecutively, so each packet of a burst overlapped the one before it.
- **Fix.** Backward steps that a forward step cancels while their frames still wait are undone.
- **Second fix.** Another such test found that this needed one backward step above 0.1 s. Over RTMP, 16 s of audio got 14 s of silence, and small PES packets lost 40%.
  Now any overlap of half a frame waits for the forward step. What that step leaves, when a packet spans two bursts, is carried to the next one.
- **Cost.** Audio after an overlap waits 0.4 s, or up to 2 s while overlaps continue. A drifting clock that is read every 0.1 s is spread too, which moves frames by up to 0.16 s from their timestamps. That is no loss of sync, because those timestamps are early: measured against the time of capture, none of 300 simulated streams is worse than in 0.3.0 (`TestCoarseDriftingAudioClockKeepsSync`).
- **Still lost.** The overlap in a stream's last burst, which no step confirms.
- **Test.** `TestAudioWithTimestampsInBurstsIsKept`, `TestAudioFramesInBurstsGetNoSilence`, `TestAudioBurstsAreSpreadWithAnyPacketSize`, `TestJitterOfAFastAudioClockIsNoBurst`.
