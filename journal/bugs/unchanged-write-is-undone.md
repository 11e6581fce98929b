# An abandoned write undid a later request that had changed nothing

**Found by** an independent test of fault histories, by a model.

**Symptom.** A follower was cut off for 1.1 s, and got a viewer count of 5000, which its client abandoned. Another server then confirmed a bulk update to the stored count, 0.
After the partition the count was 5000, in 3 of 4 trials (0.3.0: 4 of 4). Unit tests showed the same for a restore of an unchanged channel or pool, for a deletion that got 404
before a delayed creation, and for one channel's repeated count before a delayed bulk update.

**Cause.** The [protection of later writes](abandoned-admin-write.md) compares records. These requests changed none, so the delayed transaction's conditions still held.

**Fix.** Such a request stores a fence: the name, in one of 256 keys for each kind (`registry/fence.go`). The mirror notes when each name was fenced. A write is conditional on its
name's key, and gets 503 if the name was fenced after its deadline. A fence of a count affects only a change of that count, never a ban. Bulk requests run in the order of the keys,
so they conflict with another write only briefly. After a snapshot or 10 minutes, a fence counts for all names of its key. Older servers ignore the keys.

**Rejected.** One key for all names would make every count and creation conflict with every batch of a bulk update. Storing unchanged records would make repeated counts supersede bans and restores.

**Cost.** These requests now commit. With 30,000 channels on three servers and four shared cores, an update of unchanged counts took 0.60 to 0.65 s instead of 0.48 to 0.50 s, and one of
new counts 1.4 to 1.6 s instead of 1.2 to 1.5 s (one cluster for each version). Simultaneous writes on another server all succeeded, within 0.11 s.

**Tests.** The last eight cases of `TestAbandonedWriteUndoesNoLaterWrite`, `TestRepeatedCountSupersedesNoOtherWrite`, `TestFenceOutlastsItsName`. The original case passes in 4 of 4 trials.

Release 0.4.0 replaced this mechanism, and its tests, with [conditional writes](../conditional-writes.md).
