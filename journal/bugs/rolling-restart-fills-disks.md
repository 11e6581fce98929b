# A rolling restart filled the disks

**Found by** an independent test of storage, by a model. 0.3.0 has it too.

**How it showed.** Three disks of 256 MiB carried the load that admission allows, 55%. Draining and restarting each server took them to 100%.
Drains took up to 98 s, and three or four uploads got 503 "disk is full", in both runs. Five servers reached 90% and refused nothing.

**Cause.** Both holders of an object repair it, in the same order and to the same server. The store ignored a put only if the object was already durable, so it wrote most of them twice.
The first guess blamed the third copies, and called this a limit. Those explain only 1.5 times 55%.

**Fix.** The writer leaves out a repair whose object is durable or in the same batch, and confirms it with that copy. If that write has failed, it tries its own.

**Result.** In three runs, one with stops of 30 s, no upload was refused, and every drain took under 2 s. The fullest disk reached 93% with three servers and 99% with five, which includes up to 6% of [spare files](no-headroom-beside-reserve.md).
Third copies still stay until they expire.

**Cost.** One more lookup per repaired object.

**Test.** `TestSimultaneousRepairsOfAnObjectWriteOneCopy`.
