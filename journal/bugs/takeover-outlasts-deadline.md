# A slow takeover stalled viewers with slow links

- **Found by** `server-faults.yaml` at full counts, in which sampled viewers stalled without any violation.
- **Symptom.** After an owner's failure, 5 to 43 segments had a gap in 160p30. In a recorded run at scale 0.3, four viewers stalled about 11 s after a crash.
- **Cause.** In the stall that was traced, all four results were uploaded 2.8 s after the save, just after the crash. The takeover took 2.3 s on busy cores, and the successor refused them and a new job's result as late.
  Every gap then had the source as its fallback, and a viewer of 480p30 needed longer for it than its buffer lasted.
  The checks had not shown it: they exempt the lowest rendition's gaps at an owner's failure, and takeovers in virtual time take 1 s.
- **Fix.** The successor of a failed owner gives a segment without its lowest rendition 2 s from the takeover, within 7.5 s of the save. A drain or a rebalancing keeps the deadlines.
  Postponing only the deadlines with under 1 s left was tried too, and left a gap in 1 of 32 runs.
- **Cost.** Such a segment's gaps are listed up to 2 s later. A takeover that ends 7.5 s after the save still leaves only the source.
- **Test.** `TestSlowTakeoverStallsNoViewerOnASlowLink` stalled viewers in 8 of 8 runs before, and in 0 of 32 after. `TestOnlyAFailoverPostponesTheDeadlineOfAMissingLowestRendition` has the limits.
  `TestSuccessorKeepsTheListingTimes` required the old deadline for exactly this case. With a crash it now delivers the lowest rendition, and holds a higher one to the same limits.
- **Recurrence.** That test still stalled viewers in 7 of 141 runs. In the two that were traced, a bundle ended 3.7 to 4.2 s after the save, just after the failure. The takeover's three round trips of 0.9 s then ended 7.4 to 7.8 s after the save.
  The claim's commit now returns the shard's head, and the log is read meanwhile, so a failover takes one round trip and a handover two. The test then passed 200 of 200 runs.
  `TestFailoverTakesOneRoundTrip` and `TestSuccessorFindsACommitBetweenItsReadAndItsClaim` cover it.
- **Why the rest stays open.** `TestTakeoverThatOutlastsTheDeadlinesLeavesTheLowestRendition` needs a crash while every call to etcd takes 2.3 s. The successor can then accept nothing until over 7.5 s after a save,
  and promise 3 allows no deadline beyond 8 s. Only a result that is committed before the crash, or a later deadline, would avoid the gap.
