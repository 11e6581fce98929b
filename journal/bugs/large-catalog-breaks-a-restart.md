# A large catalog broke a restart

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** With 2.4 million recordings, a restarted one-core server did not load its catalog, and the others listed sources up to 16 s late.
- **Cause.** The snapshot was one range read with a fixed timeout, which was hedged and repeated without a limit.
- **Fix.** A watch reads its snapshot in pages of 10,000 keys while it already collects the events, and merges both into the state of one revision. See [the design](../metadata-at-scale.md).
- **Cost.** Until the end of a load, that server answers 503 for recordings.
- **Tests.** `TestWatchReadsALargeSnapshotInPages`, `TestPageVisitsOnlyItsOwnKeys`, `TestSnapshotOfPagesHasOneRevision`, `TestWatchOfPagesSeesWholeCommits`.
