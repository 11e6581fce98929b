# Overlapping losses of both tracks cut the audio before them

- **Found by** an independent test of media fixes, by a model. It was a regression of [the fix for sudden latency changes](loss-during-latency-change.md#sudden-changes).
- **Symptom.** A sender dropped 2.5 s of video except for a keyframe, and its audio from 0.5 s later. The last 0.28 s of received audio became silence.
- **Cause.** The timeline omitted the first video gap, so the audio of that gap needed a correction. With a second gap open, both steps counted as a change of the latency.
- **Fix.** Early video steps of over 1 s may be a jump if they equal the change of the skew, whatever other steps are open.
- **Cost.** None in 2,800 simulated streams of 14 kinds.
- **Test.** `TestAudioBeforeALossThatOverlapsTwoVideoGapsIsKept`.
