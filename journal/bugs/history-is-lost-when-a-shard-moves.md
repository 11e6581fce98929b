# After a shard moved, a ban missed most of the last two minutes

**Found by** an independent review of the code, by a model. The manual had it as a limit.

**Symptom.** Evidence and live clips reached back 24 s. If the broadcast had ended, a ban saved nothing, and its recording returned at the lift.

**Cause.** The history was only in the owner's memory.

**Fix.** Snapshots have its sources. A live clip has the source in place of the renditions that the successor does not know.

**Cost.** About 1.5 kB per live channel in each snapshot.

**Test.** `TestEvidenceHasTheRetentionAfterItsShardHasMoved`, `TestEvidenceHasTheWholeHistoryAfterATakeover`.
