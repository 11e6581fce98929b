# A large scheduler stayed collapsed after a brief slowdown

- **Found by** an independent load test, by a model.
- **Symptom.** With 3,000 channels of mixed sizes on three servers, 60% of the workers were slow for 15 s. Afterwards the capacity was 1.18 times the demand, yet 14 to 17% of 360p30 and most of 720p60 stayed unpublished. Release 0.3.1 recovered.
- **Cause.** The step budgets of matching. A backlog needed more sizings than they allowed, so half of the slots idled beside it.
- **Fix.** The budgets are gone, and [matching is cheap](../cheap-matching.md). Speeds [follow the progress](../speed-changes.md).
- **Cost.** Matching has a bound per waiting segment instead of per second.
- **Test.** `TestLargeSchedulerRecoversFromASlowdownOfItsWorkers`, which was an expected failure. `TestStepsPerSecondDoNotGrowWithTheBacklog` keeps its limit.
