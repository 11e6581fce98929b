# A partition between two sites stalls viewers (partly open)

- **Found by** the project's tests of zones, written by a model.
- **Symptom.** Two sites with two servers each lose their link, and both still reach the witness. If segments arrive between the cut and the verdicts, which take about 0.8 s, some viewers stall for 6 s or more.
  With 30 aligned channels in virtual time, 20 of 29 runs had a stall.
- **Cause.** Accusations count as soon as a probe brings them, so for about 0.2 s each site took the other for slow. The site that then lost had meanwhile confirmed
  writes with both copies on its own servers, and committed them. The remaining site listed those segments, and answered 503 for them until the partition ended.
- **Fix.** A view marks a verdict as provisional until its accusations are committed. A write does not give up a second zone for such a verdict, nor because its own server is isolated, before its usual timeout of 2 s.
  The first rule alone left stalls in 3 of 10 runs.
- **Cost.** With two zones, writes during the loss of one also wait for the commit of the accusations.
- **Open.** One of 123 runs still had a stall. That is too rare for an expected failure, and no fix was tried.
  In its log, one server of the losing site learned of its own verdict 0.4 s after the other. By reading, a put that a provisional verdict has made optional stays so when that verdict is withdrawn (`replaceTargets`).
- **Tests.** `TestPartitionBetweenTwoSitesRarelyStallsViewers`, `TestWriteInOneZoneWaitsForTheCommitOfTheOtherZonesVerdict` and `TestVerdictIsProvisionalUntilItsAccusationsAreCommitted`.
