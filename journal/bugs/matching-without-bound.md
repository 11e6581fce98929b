# After one server's loss, a survivor falls behind and stays behind (open)

- **Found by** an independent load test, by a model, on release 0.3.1.
- **Symptom.** At a load that two servers can carry, about half of the runs had thousands of late sources, the slowest 19 s, until the end. The status blamed the workers.
- **Cause.** `Scheduler.matchJobs` took 46% of that server's core, against 0.4% on its peer. Each sweep forgets which segments found no worker, and sizes up to 256 of them again under the dispatcher's lock.
  Shedding needs two saturated servers, and shards move only by count, so nothing relieves the server.
- **Test.** The expected failure `TestUnplaceableSegmentsAreNotSizedInEverySweep` counts 15,360 sizings of 300 segments in one second without an event. It shows the unbounded work, not the collapse.
