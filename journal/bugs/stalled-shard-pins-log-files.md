# One stalled shard keeps every log file

**Found by** an independent test of the operator's tools, by a model, as the remainder of [an earlier bug](reconnect-window-fills-disks.md).

**How it showed.** While one floor stood still, the disks filled at the rate of all shards. Admission hides that only for the stalls that it expects.

**Cause.** A file is freed with its last object, and shards share files.

**Fix.** While less than a quarter of the store is free, the unexpired objects of a file move to the files of repairs, once they have been at most half of its bytes for 5 s. An entry with a later copy no longer keeps its file. Files per shard would need one sync per shard and batch.

**Cost.** On such a disk, up to half of a file is read and written again, at the priority of repair. The stalled shard's own objects still stay, and a disk without room for one file cannot compact.

**Test.** `TestStalledShardKeepsOnlyItsOwnObjects`: with a tenth of the writes stalled, 150 s of writes fit on a disk for 55 s. `TestObjectsSurviveAPowerLossDuringTheirMove`.
