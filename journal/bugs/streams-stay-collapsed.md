# Low-latency channels stay without renditions after slowdowns

- **Found by** an independent test of workers, by a model.
- **Symptom.** After three slowdowns, none of 288 lowest renditions was published, with 2.3 times the capacity that they need.
- **Cause.** `matchFeed` starts every lowest stream, however full the worker is. All become late, and each retry decodes from the keyframe again.
- **Fix.** A stream starts only [where it fits](../stream-admission.md), and a worker that slows down loses streams until the others are in time. The channels of the lowest rank get gaps.
- **Cost.** Streams keep 4% of their load free, and a part can be later on a full worker, within its deadline.
- **Test.** `TestLowestStreamsRecoverFromSlowdownsOfTheirWorkers`, `TestShortfallOfLowestStreamsCostsOnlyItsShareOfTheChannels`, `TestLowestStreamOfAHigherRankTakesAFullWorker`.
