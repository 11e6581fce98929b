# A lowest stream precedes a lowest whole job of a higher rank

**Open.**

- **Found by** the developer of [stream admission](../stream-admission.md), a model, by reading.
- **Symptom.** If the pool cannot carry even the lowest renditions, an unprotected channel in standard latency loses its own to low-latency channels of a lower priority or with fewer viewers. Protected channels are not affected.
- **Cause.** `job.Job` has no rank. `reviewSurplus` marks only feeds as surplus, for only the work that feeds lack, and a whole job preempts only a higher tier.
- **Why it is open.** No fix was built. Preempting any stream of a lower rank is the rule that failed among streams, where each displaced channel displaced the next (6% published against 78%). So `reviewSurplus` must rank channels of both kinds,
  which needs a rank in each job, also across a takeover, and the missing work of channels that the scheduler sees only once per segment.
- **Test.** `TestLowestJobPreemptsALowestStreamOfALowerRank`, expected to fail.
