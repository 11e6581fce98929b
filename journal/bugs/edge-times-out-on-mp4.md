# The edge answered 504 for `clip.mp4` when the archive was slow

**Found by** an independent test of the archive, by a model, as a lead.

**Symptom.** An origin that needed over 1 s for the first bytes was given up, on every attempt.

**Cause.** MP4 files had the timeout of the watch page.

**Fix.** They have 10 s for each read.

**Cost.** A paused origin delays such a download by 10 s, unless the check has just avoided it.

**Test.** `TestEdgeWaitsForAnMP4FileFromASlowArchive`.
