# An upgrade from 0.2.3 delayed one append by up to 1.7 s

**Found by** the checker's rule `append_late`, on its first run of `make test-upgrade`.

**Symptom.** Each rendition playlist stood still once for up to 7.7 s instead of the promised 6 s. The upgrade from 0.3.0 was not affected.

**Cause.** In format version 1, servers of every release list a result at once. After the last server's upgrade the version rises, and the next result was listed 3.7 s after its source's save.
An earlier guess blamed the move of a shard between the releases.

**Fix.** The first segment after one of version 1 has half of the offset, and the second no extension. The half is stored as a negative extension, so a successor keeps it. That step now takes 5.9 s.

**Open.** Until the version rises, the cluster has the timing of 0.2.3, in which a late result or a gap can follow a quick result by over 6 s. Version 1 cannot store a listing time, and the old servers would list their shards' results at once all the same.
With three upgrade tests at once on four cores, the two from 0.2.3 had intervals of 6.4 and 6.6 s. The latter was a violation, for a segment saved while all four servers ran 0.2.3.
Three more at once, all from 0.2.3, had up to 7.7 s and failed, two of them for appends right after the last server's upgrade. I infer that their workers lacked CPU time: a slow result can also follow the last quick one of version 1.

**Tests.** `TestRollingUpgrade` with release 0.2.3, and `TestUpgradeToVersion2ChangesOnlyLaterSegments`, which had required the whole offset at once.
The former allows 8 s until the last server's upgrade, where it had allowed it throughout. `TestAppendsOfFormatVersion1AreAtMost6SecondsApart` is expected to fail.

## On overloaded cores

With two clusters and a compiler on two cores, `TestRollingUpgrade` failed four of four times, with intervals of 7.6 to 8.7 s. The only kind of violation was `append_late`.
The workers were slow: in the two runs whose reports I read, a rendition's results took 4.8 to 6.5 s at the 99th percentile. Three runs had gaps in 160p30. No listed violation came over 5 s after the version rose.

As a control, I paused all workers for 6 s, once each. At the version's rise, that gave an interval of 9.2 s. After 24 s it gave no violation; that run failed for appends of version 1.

So the known issue was understated. The bound is a segment plus `result_timeout`, 9.5 s, and the two segments in which the offset rises are affected too.
`TestAppendsRightAfterFormatVersion1AreAtMost6SecondsApart` is expected to fail, and `TestThirdAppendAfterFormatVersion1IsInTime` shows where it ends.

**Rejected without a trial.** Deadlines of 2 s and 3.85 s for those two segments would keep the 6 s, but turn every slower result into a gap, also in the lowest rendition.
