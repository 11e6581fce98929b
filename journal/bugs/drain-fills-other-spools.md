# A drain never returns and fills the other spools

**Found by** an independent test of the operator's tools, by a model. Release 0.4.0 has it.

**How it showed.** Three spools were 70% full, with evidence or during an outage of the archive. `server drain` waited without a reason, the other two spools
went to 101% and stayed there after `server resume`, and later bans found no room. A successful drain left third copies too (0.46 and 0.39 became 0.61).

**Cause.** A drain's copies could use the whole quota, `ErrFull` was retried silently, and only an upload or a purge ever removed a copy.

**Fix.**

- A copy that only replaces that of a draining server may fill 90% of a limit. Repair after a failure or a stop may still use all of it.
  At first the 90% also applied after the stop. An independent test, by a model, then found 10 of 108 files with one copy 40 s after SIGTERM (`TestRepairAfterAnIncompleteDrainUsesTheWholeQuota`).
- A holder drops a surplus copy (`spool/surplus.go`). It marks the copy, two better ranked holders at full redundancy read theirs and confirm that they are eligible, and it removes the copy if the mark is still set.
  Any request that finds the copy clears the mark, so whoever has counted it, for another drop or for a drain, can rely on it. Denying a marked copy would be as safe, but would fail reads while the other holders are silent.
- After three refusals by every target, a file counts in `files_without_room`, unless a working archive is about to take it. The status names the remedies. The command does so after about 4 s, and fails once nothing else remains.

Two servers cannot hold two copies of what fills over 60% of three. Refusing such a drain beforehand was rejected: a restart keeps the disk, and needs the handover of shards and publishers.
Evicting a drain's copies for new files was rejected too, since the drained disk may be gone by then.
A drain that returned with one copy elsewhere would break its promise that the disk may be lost. So such a drain still fails (`TestDrainCompletesBesideSpoolsWithoutRoom`, an expected failure).

**Cost.** A rolling restart copies each server's files again, and each drop reads two copies. While a blocked drain lasts, new files have a tenth of the quota.
Servers of release 0.4.0 apply no 90% and confirm no drop. A third copy stays if two of the holders are outside the five best ranked servers, as after adding many.

**Tests.** `TestCopiesOfADrainAreDroppedAfterIt`, `TestDrainLeavesRoomForNewFiles`, `TestRepairAfterAFailureUsesTheWholeQuota`, `TestDrainFailsOnceOnlyFilesWithoutRoomRemain`, and
`TestDropsNeverLowerRedundancy`, with random drains, stale views, delays and corrupt copies. Of its 24 seeds, 2 fail if requests leave the mark, 22 without the read, and 22 if a draining holder confirms.
