# A hung disk counts as repaired

**Found by** an independent test of storage, by a model.

**How it showed.** Every access to the disk of a server without an etcd member blocked. After 20 s `under_replicated` was 0 and no problem was listed.
When another server then returned with an empty disk, listed segments were unreadable on up to 6 of 12 channels.

**Cause.** Only a write that returned an error marked the disk as failing, and a server confirms its copies from the index in memory. The blocked reads also took all buffer memory.

**Fix.** Each disk operation has a timer: 2 s, or 5 s for a read. While one is overdue the disk is failing, so its server has all its copies replaced, and counts them as `under_replicated` from that instant.
Reads try a failing disk last, and disk reads hold at most half of the memory. The filesystem's free space is measured in the background, because that call blocked `/metrics` and admission.

**Cost.** A healthy disk that stalls for 2 s causes third copies until it answers. A put of a live segment still waits in its queue, because a stall of all disks would otherwise fail writes that can succeed.

**Tests.** `TestCopiesOnHungDiskAreReplaced` and `TestHungReadsLeaveMemoryForReadsFromPeers`.
