# A stop of `push -` saved a truncated frame

- **Found by** an independent test of [the fix for a stop](push-stop-loses-end.md), by a model. No release had it.
- **Symptom.** The last picture was corrupt if the pipe's writer sent whole packets, as a UDP relay does.
- **Cause.** The stop looked like the end of the input, at which the demuxer emits its open PES packet.
- **Fix.** After a stop, that frame is saved only if its PES packet has its declared length or ends in stuffing.
- **Cost.** A complete last frame that fills its last packet exactly is dropped.
- **Test.** `TestStopSavesOnlyCompleteFrames`.
