# An upgrade from 0.2.3 delays one append by up to 1.7 s (open)

**Found by** the checker's rule `append_late`, on its first run of `make test-upgrade`.

**Symptom.** While servers of 0.2.3 and of this release run together, a rendition playlist stands still for up to 7.7 s instead of the promised 6 s.
A viewer with three segments of buffer does not stall. The upgrade from 0.3.0 is not affected: its longest interval was 4.3 s.

**Cause.** Release 0.2.3 lists a result at once, and promised only 8 s between appends. Later releases list it 3.7 s after the source's save.
When a shard moves to a new server, its next append is therefore up to 4 s + 3.7 s after the previous one.

**Not fixed.** No fix was tried. The new owner would have to raise the offset over several segments, and that would still leave the intervals of the old servers.

**Test.** With release 0.2.3, `TestRollingUpgrade` is expected to fail for this reason alone. It requires every other promise, and less than 8 s between appends.
