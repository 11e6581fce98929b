# Gaps in consecutive intra refreshes exceed the preroll limit (open)

- **Found by** a model, while it tried to keep [the sound of a second pause](bug-video-pause.md).
- **Symptom.** With video gaps of 3.5 s in three consecutive refreshes of 2 s, or of 3 s in four, the owner refuses a segment, which ends the publisher's connection. Version 0.3.0 disconnected it at the first gap.
- **Cause.** A segment with such a gap ends before its refresh, so it cannot start a preroll. The preroll grows beyond 19 s, which is what the window is sure to hold.
- **Not tried.** A preroll could start at a refresh that spans two segments, but the stored description of a segment has no field for that. Shortening the gaps would cut the sound of a valid stream.
- **Test.** `TestGapsInConsecutiveIntraRefreshesFitThePrerollLimit`, an expected failure.
