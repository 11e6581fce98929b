# A large scheduler stays collapsed after a brief slowdown

- **Found by** an independent load test, by a model.
- **Symptom.** With 3,000 channels of mixed sizes on three servers, 60% of the workers were slow for 15 s. Afterwards the capacity was 1.18 times the demand, yet 14 to 17% of 360p30 and most of 720p60 stayed unpublished. Release 0.3.1 recovered.
- **Cause.** The step budgets of `scheduler/budget.go`. Probably the backlog spends them on segments that cannot be placed, workers idle, and the controller reads that as less capacity.
- **Open.** Without the budgets the simulation recovers, but [matching is unbounded](matching-without-bound.md) again. Matching has to become cheaper. No fix has been built.
- **Expected failure.** `TestLargeSchedulerRecoversFromASlowdownOfItsWorkers`. On one simulated server, 1,200 and 1,500 channels collapsed with both seeds that were tried, and 2,100 with one of two.
