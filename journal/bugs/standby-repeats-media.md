# A standby's takeover repeats media (open)

- **Found by** an independent test of [the native player](native-player-after-a-standby.md), by a model, as a repetition of up to 4 s. The expected failure shows 7 s.
- **Symptom.** If both publishers send the same programme, viewers see its last seconds again, and stay that much further behind.
  In low latency the watch page [starts a new session](../viewer-delay.md) to get back to its delay, and stalls for 0.6 to 2 s.
- **Cause.** A standby starts with its newest complete segment, which began up to two segments ago, or earlier if a GOP spans several. After a clean end, its predecessor's frames are listed up to that end. After a crash, the predecessor's unsaved end shortens the repetition.
- **Not fixed.** The encoders share no clock, so the server cannot tell which frames are the same. Starting with the next keyframe would leave viewers without media for up to a GOP and a segment. In low latency, a standby cuts segments of 2 s, which halves the bound.
- **Expected failure.** `TestStandbyRepeatsNoListedFrame`. The page's stall has none, since its length depends on the browser's timing.
