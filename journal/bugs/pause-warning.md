# A video pause was reported as a long keyframe interval

- **Found by** an independent test of [the fix for video pauses](video-pause.md), by a model. No release had it.
- **Symptom.** After a pause of 5 s in a GOP of 2 s, the status asked for a keyframe interval of 2 s. With `push` it did not mention the sound that was cut.
- **Cause.** Every segment that starts inside a GOP gave that warning, and `push` had no way to report a pause.
- **Fix.** A known keyframe interval, without pauses, decides the warning. `push` sends `shortened_pause`.
- **Unchanged.** The source leaves `master.m3u8` while such segments are listed, because players freeze when they switch to one. Avoiding them would cut more of the pause's sound.
- **Test.** `TestPauseIsReportedAsAPause`.
