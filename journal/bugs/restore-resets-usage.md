# A restore reset the lenders' usage

**Found by** an independent trial of adoption, run by a model.

**Symptom.** 1,018 core-seconds became 0, and the answer claimed the whole month.

**Cause.** A backup had no usage.

**Fix.** It has each pool's days, labelled with a random ID of the cluster that recorded them. A restore ignores its own cluster's, and otherwise keeps the larger version of a day, so nothing counts twice. Comparing sums by the hour was rejected: once spans are merged, a cluster's own backup would add to them.

**Cost.** Up to 0.9 MB for each pool with 400 days.

**Test.** `TestRestoredUsageCountsOnceWhicheverBackupsAreRestored`.
