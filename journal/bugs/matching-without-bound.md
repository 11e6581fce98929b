# After one server's loss, a survivor fell behind and stayed behind

- **Found by** an independent load test, by a model, on release 0.3.1.
- **Symptom.** At a load that two servers can carry, about half of the runs had thousands of late sources, the slowest 19 s, until the end. The status blamed the workers.
- **Cause.** `Scheduler.matchJobs` took 46% of that server's core, against 0.4% on its peer. Each sweep forgot which segments had found no worker, and each pass sized up to 256 of them again under the dispatcher's lock.
- **Fix.** Such a segment waits for a better offer, and sizing is [cheap](../cheap-matching.md). The [budgets](../bounded-matching.md) of release 0.4.0 caused [another collapse](scheduler-stays-collapsed.md).
- **Test.** `TestUnplaceableSegmentsAreNotSizedInEverySweep`, `TestStepsPerSecondDoNotGrowWithTheBacklog`, `TestLowestRenditionDoesNotWaitForTheMatchingOfABacklog`.
