# Aligned segments are missed instead of shed

- **Found by** an independent test of workers, by a model.
- **Symptom.** With 60 aligned channels at a load of 1.6, 19% of 360p30 was missed while 720p60 was still published.
- **Cause.** Probably the controller's use of the least backlog of 4 s, which is 0 between bursts.
- **Open.** No fix has been built.
- **Expected failure.** `TestShortfallWithAlignedSegmentsCostsOnlyTheHighestRendition`.
