# The manual's cache key broke low latency

**Found by** an independent test of delivery, by a model.

**Symptom.** Behind a cache that followed the manual, a reload took 4 s, beyond `PART-HOLD-BACK`.

**Cause.** The key lacked `_HLS_part`.

**Fix.** The manual names it.

**Cost.** None.

**Test.** `TestManualNamesEveryParameterOfTheCacheKey`.
