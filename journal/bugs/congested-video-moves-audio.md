# Delayed video with dropped frames moved the audio

- **Found by** an independent test of the fixes to ingest, by a model. Version 0.3.0 passed that case.
- **Symptom.** A sender delayed its video by up to 0.6 s, and dropped 2.9 s of it except for a keyframe. The audio lost 0.58 s and was that much early for 21 s.
- **Cause.** The gaps before and after the keyframe counted as a still period, in which a higher skew is taken for a backward jump of the video.
- **Fix.** If the only open steps are gaps around isolated keyframes, a higher skew counts as latency.
- **Cost.** A small backward jump in such a gap is missed. Of 300 small video jumps in streams with still periods, 10 are missed instead of 6.
- **Tried.** Only clearing `hasStillPeriod` left 203 of 300 streams moved, because consecutive gaps also seem to arrive late. Accepting any gap next to a keyframe missed 23 jumps.
- **Test.** `TestDelayedVideoWithOnlyKeyframesMovesNoAudio` (passes with `-seeds 300`).
