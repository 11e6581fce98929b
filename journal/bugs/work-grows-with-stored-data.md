# Background work and operators' requests grew with the stored data

- **Found by** an audit of every loop over channels, recordings, tokens and workers, by a model. [Its table](../metadata-at-scale.md#audit) has each case, with its fix and its cost.
- **Symptom.** Read in the code and measured in benchmarks; no user has reported one. A restore, a backup or a batch of revocations could hold the registry's lock for seconds, after which that server refuses publishers and viewers. An outage of the webhook receiver took a goroutine for each channel, and retried without a limit. A server without its archive sorted the whole catalog for each write.
- **Cause.** Each was written for a few thousand entries.
- **Fix.** Indexes where a request names its entry; otherwise the loop holds no lock for long, and takes at most half a core.
- **Cost.** Such a loop takes twice as long.
- **Tests.** `TestLongReadLetsTheMirrorAdvance`, `TestRevocationVisitsNoOtherToken`, `TestSnapshotDecodesOnlyChangedRecords`, `TestDeletedChannelsShareOneReadOfTheRegistry`, `TestServerWithoutTheArchiveSamplesALargeCatalogRarely`, `TestUnreadBackupsAreBounded`, `TestLargeBodiesShareABudgetThatSmallOnesDoNotNeed`, `TestOutageWithManyChannelsHasBoundedGoroutinesAndRequests`, `TestApproversAreIndexedAndForgotten`, `TestFloodsOfReadsLeaveTheShareOfAdminWrites`, `TestAdminRequestsAreClassifiedByTheirCredential`.
