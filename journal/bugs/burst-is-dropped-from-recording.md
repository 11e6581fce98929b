# A slow archive turned the start of a burst into unreported gaps

**Found by** an independent test of recordings, by a model.

**Symptom.** With 8 renditions, 1.3 s per PUT and 125 segments sent at once, the first 33 became gaps, although the spool was empty and they were still stored. No counter rose.

**Cause.** The log dropped pending segments above 64 KiB, on the assumption that they had expired.

**Fix.** A segment stays pending until it is stored or has expired. The bound is 2 MiB for all recordings of a channel, and what it drops counts in `lost_segments_total`. A recording that began below format version 5 keeps the old bound, because every replica must apply the same.

**Cost.** A snapshot can be larger during an outage.

**Test.** `TestBurstStaysPendingUntilItIsStoredOrLost`.
