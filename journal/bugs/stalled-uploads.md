# Stalled uploads caused 503 for healthy ones

**Found by** the measurements in [channel-isolation.md](../channel-isolation.md), by a model.

**Symptom.** 400 channels sent 2.9 MB of a segment and stopped. With `storage.memory_limit: 256MiB`, other uploads got 503 until the stalled ones were 4.5 s old.

**Cause.** A full spool evicted only by age, so an upload that had stopped was treated like one that makes progress on a full link.

**Fix.** A full spool first evicts an upload that has not added a chunk of 64 KiB for 0.5 s. If another has been silent since the requesting upload began, that waits
until the other continues or is evicted, instead of failing. Uploads that all make progress still never evict each other within 4.5 s, so retries cannot starve one another.

With real processes, 9 of 10 healthy uploads beside 400 stalled ones got 503 before, and none after (one run each).

**Cost.** While the spool is full, an upload below 1 Mbit/s can get 408, and a healthy one can wait 0.5 s.
Uploads that keep the spool full while each makes progress are an overload, and the excess still gets 503.

**Test.** `TestStalledUploadsRefuseNoOther`. `TestFullSpoolEvictsOnlyUploadsSlowerThanRealTime` used stalled uploads for slow ones; its uploads now make progress.
