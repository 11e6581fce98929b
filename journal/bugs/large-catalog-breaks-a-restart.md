# A large catalog breaks a restart

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** With 2.4 million recordings, a restarted one-core server did not load its catalog, and the others listed sources up to 16 s late.
- **Cause.** The snapshot is one range read with a fixed timeout, which is hedged and repeated without a limit.
- **Open.** The read needs pages at one revision. No fix has been built.
- **Expected failure.** `TestWatchReadsALargeSnapshotInPages`.
