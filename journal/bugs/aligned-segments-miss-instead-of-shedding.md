# Aligned segments are missed instead of shed

- **Found by** an independent test of workers, by a model.
- **Symptom.** With 60 aligned channels at a load of 1.6, 19% of 360p30 was missed while 720p60 was still published.
- **Cause.** The scheduler's plan, not the cut line. It deferred the jobs that did not fit into 65% of the time until their deadline, and a burst holds four
  seconds of work. So bundles left out 480p30 and 360p30, which were then refused a second decode while most slots were idle.
- **Fix.** The plan uses all of the time as far as the segments of the last 4 s arrived together (`scheduler/burst.go`). Simulated, seeds 1 to 3: `capacity_share` rose from
  0.77, 0.62 and 0.62 to 0.94, 0.95 and 0.95, and no 360p30 is missed. [Shedding more did not help](../scenario-search.md#what-failed).
- **Cost.** `aligned-phases` has 0.9835 instead of 0.9849, with a quarter of the misses.
- **Test.** `TestShortfallWithAlignedSegmentsCostsOnlyTheHighestRendition`.
