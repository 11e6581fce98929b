# Evidence and live clips had at most 150 segments

**Found by** an independent test of recordings, by a model, and an independent check of clients' histories, by a model.

**Symptom.** 170 segments of 1 s within the retention gave 150, without `gap_seconds`.

**Cause.** The history was bounded by entries.

**Fix.** It is bounded by `retention`, and by 1 MiB of sources in a snapshot, which is about 12 hours of segments of 4 s.

**Cost.** A long retention takes more of the owner's memory, about 1 kB per segment.

**Test.** `TestEvidenceHasTheWholeHistoryAfterATakeover`.
