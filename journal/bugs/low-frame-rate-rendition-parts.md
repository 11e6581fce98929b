# A rendition with a low frame rate made all parts gaps

- **Showed:** in low latency, a ladder with a rendition of 5 fps or less had gaps in its other renditions in every segment, without a warning.
- **Cause:** a stream delivers a part once all of its renditions have it, and a lookahead of four frames then lasts longer than the deadline allows. At 1 fps, half of the parts also have no frame.
- **Fix:** such a ladder gets whole jobs, and the channel's status says why. A shorter lookahead would still leave parts without a picture.
- **Test:** `TestRenditionWithALowFrameRateGivesSegmentsWholeJobs`.
