# An upgrade from 0.2.3 delayed one append by up to 1.7 s

**Found by** the checker's rule `append_late`, on its first run of `make test-upgrade`.

**Symptom.** Each rendition playlist stood still once for up to 7.7 s instead of the promised 6 s. The upgrade from 0.3.0 was not affected.

**Cause.** In format version 1, servers of every release list a result at once. After the last server's upgrade the version rises, and the next result was listed 3.7 s after its source's save.
An earlier guess blamed the move of a shard between the releases.

**First fix.** Release 0.3.1 raised the offset in two steps. But version 1 cannot store a listing time, so until the version rose, and for two segments after that, a slow result could still follow a quick one by 9.5 s.
With all workers paused for 6 s at the rise, the interval was 9.2 s. Shorter deadlines for those segments would have turned every slower result into a gap.

**Fix.** No server writes version 1 any more: a [rolling upgrade starts from 0.3.1](../oldest-peer.md). The two steps are deleted.

**Tests.** `TestUpgradeBesideAnOldServerIsRefused`, `TestBroadcastOfFormatVersion1Continues`, and `TestRollingUpgrade`, which now allows no late append.
