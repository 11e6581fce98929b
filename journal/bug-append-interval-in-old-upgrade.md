# An upgrade from 0.2.3 delayed one append by up to 1.7 s

**Found by** the checker's rule `append_late`, on its first run of `make test-upgrade`.

**Symptom.** Each rendition playlist stood still once for up to 7.7 s instead of the promised 6 s. The upgrade from 0.3.0 was not affected.

**Cause.** In format version 1, servers of every release list a result at once. After the last server's upgrade the version rises, and the next result was listed 3.7 s after its source's save.
An earlier guess blamed the move of a shard between the releases.

**Fix.** The first segment after one of version 1 has half of the offset, and the second no extension. The half is stored as a negative extension, so a successor keeps it. The longest interval in the test is now 5.9 s.

**What remains of the old release.** Until the version rises, the cluster has the timing of 0.2.3, in which a late result or a gap can follow a quick result by over 6 s. Version 1 cannot store a listing time.

**Tests.** `TestRollingUpgrade` with release 0.2.3, and `TestUpgradeToVersion2ChangesOnlyLaterSegments`, which had required the whole offset at once.
