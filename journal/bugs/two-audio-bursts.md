# Two audio bursts shifted all later audio

- **Found by** an independent test of the fixes to ingest, by a model. Version 0.3.0 passed that case.
- **Symptom.** After capture stalls of 0.6 s and 0.33 s, 0.35 s apart, audio with correct timestamps was 0.26 s late to the end.
- **Cause.** The [repair of bursts](audio-bursts.md) paired the first burst's overlaps with the second one's forward step, and kept the difference in `burstShift`. Only another forward step reduced that.
- **Fix.** When no burst follows, `burstShift` falls by a quarter of a frame per frame, which drops no audio. A difference above 0.1 s is at most twice the largest overlap of one packet.
- **Cost.** In that case, the audio is still 0.1 s late for about 1.5 s. If a burst's timestamps pass those of the audio after it, a frame can be lost.
- **Test.** `TestTwoAudioBurstsShiftNoLaterAudio` (passes with `-seeds 300`).
