# The last segment of a live clip had no picture

**Found by** an independent test of recordings, by a model.

**Symptom.** With keyframes every 250 frames, half of the live clips lacked their last 4.4 s in each rendition.

**Cause.** The source stood in for the renditions that were still being encoded, without the earlier segments of its GOP.

**Fix.** It has the same preroll as in a live playlist. The entry remains a gap with `REASON=deadline`: waiting for the renditions would delay each clip by up to 5.5 s.

**Cost.** One more file per such segment.

**Test.** `TestUncommittedRenditionFallsBackToTheSourceWithItsPreroll`.
