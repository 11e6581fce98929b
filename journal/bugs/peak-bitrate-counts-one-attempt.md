# A rendition's `BANDWIDTH` counted only its last attempt's parts

- **Showed:** low-latency tests in virtual time failed now and then, with viewers of 720p60 who stalled from their start: 4 of 1,056 cold starts with random seeds.
- **Cause:** the peak bitrate took an entry's size from its object, which holds only the parts of the last attempt. If a first segment needed two attempts, `master.m3u8` declared as little as a quarter of the bitrate until the next segment, and a viewer who joined then chose a rendition above its link.
  Real video has a lower bound from the ladder, so there only a peak above that bound was missed.
- **Fix:** the size is the sum of all parts.
- **Test:** `TestPeakBitrateCountsThePartsOfEveryAttempt`.
