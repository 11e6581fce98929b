# Audio with timestamps in bursts lost half of its frames

- **Found by** an independent test of ingest, by a model.
- **Symptom.** If each half second of sound was dated within 50 ms, as by the wall clock at a read, 151 of 283 frames in MPEG-TS were kept.
- **Cause.** A demuxer dates the frames of a PES packet consecutively, so each packet of a burst overlapped the one before it.
- **Fix.** Backward steps that a forward step cancels while their frames still wait are undone.
- **Still lost.** The overlap in a stream's last burst, which no step confirms.
- **Test.** `TestAudioWithTimestampsInBurstsIsKept`.
