# Lost frames moved the sound while one track was delayed

- **Found by** an independent test of ingest, by a model. Version 0.3.0 passed that case.
- **Symptom.** An RTMP sender delayed its video by up to 1 s and lost 0.5 s of audio. The sound was 0.5 s early to the end. About half of such simulated streams had moved frames.
- **Cause.** After any step, an unusual skew was corrected, even if the step had taken its time to arrive, or pointed the other way. A gradual recovery then widened the usual range, so nothing undid the correction.
- **Fix.** Forward steps justify a correction only if they took too little time for a loss, do not cancel each other, and have the direction of the change, and if the skew was steady before. A correction ends when the uncorrected skew is usual again.
- **Cost.** A jump of up to 1 s is missed if it coincides with a loss or a changing latency. Of 900 small video jumps in streams with still periods, 19 are missed instead of 13.
- **Test.** `TestLossDuringALatencyChangeMovesNoAudio`, `TestFalseCorrectionEndsWithTheLatency` (all pass with `-seeds 500`).

## Still open

If the latency changes suddenly during the loss or during a still period, or if a group of audio hides the loss, the frames arrive in the order of a jump.
The sound is then moved until the latency ends (`TestLossAtASuddenLatencyChangeMovesNoAudio`). Only the time of arrival could tell the two apart, and the segmenter has no clock.
