# Viewers stalled when a low-latency broadcast began with a whole segment

- **Found by** `TestPartsKeepThePromisesWhenPublishersExit`, which failed 10 of 64 runs once streams were admitted by capacity, and 1 of 64 before.
- **Symptom.** After a reconnect, viewers stalled for up to 0.2 s at the second part, or the last part was listed over 3.25 s after its save.
- **Cause.** A publisher that reconnects can save all eight parts of its first segment together. Each was listed as soon as it was encoded, so a viewer began with one part,
  while the next was allowed 1.3 s more. The scheduler's cheaper plans use that time.
- **Fix.** In such a segment, a part waits until the next one's deadline is within its duration, or until all parts have their results. The test then passed 128 of 128 runs.
- **Cost.** Such a broadcast starts up to 0.8 s later.
- **Test.** `TestWholeFirstSegmentListsNoPartThatItsSuccessorCannotFollowInRealTime`.
