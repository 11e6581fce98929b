# Gaps in consecutive intra refreshes exceeded the preroll limit

- **Found by** a model, while it tried to keep [the sound of a second pause](video-pause.md).
- **Symptom.** With video gaps of 3.5 s in three consecutive refreshes of 2 s, or of 3 s in four, the owner refused a segment, which ended the publisher's connection. Version 0.3.0 disconnected it at the first gap.
- **Cause.** A segment with such a gap ends before its refresh, and its stored description cannot say that a later one completes it. So the owner counted over 19 s of preroll, which is what the window is sure to hold.
- **Fix.** The segmenter follows the refresh across segments and states the true preroll, which `push` sends as `preroll_duration`. The owner applies its limit to that, and gives a job the last 19 s, in which workers of every release find the latest complete refresh. Nothing new is stored.
- **Cost.** Such a job downloads more than it decodes. If no rendition of such a segment is ready, the source may stand in without a preroll.
- **Test.** `TestGapsInConsecutiveIntraRefreshesFitThePrerollLimit`.
