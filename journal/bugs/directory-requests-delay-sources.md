# Requests for the directory delayed sources

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** With 30,000 channels on one-core servers, 96 clients that listed the live ones delayed sources by up to 26 s. Requests for the status did the same.
- **Cause.** Each request visited every channel. It passed the gate before its linearizable read, which then released all of them together.
- **Fix.** The mirror keeps all channels and the live ones in B-trees, one per order, and the counts. A list does its work after that read, one at a time and behind the live channels' requests. Concurrent requests for the status share one collection. See [the design](../metadata-at-scale.md).
- **Cost.** The index takes memory and time at a start. A list that waits 4 s for its turn gets 503. Consecutive requests for the status are 50 ms apart.
- **Tests.** `TestDirectoryRequestCostsNothingPerOfflineChannel`, `TestIndexEqualsAScanAfterAnyChanges`, `TestLongListingsTakeHalfACoreAndTheRestIsRefused`, `TestUnreadListsAreBounded`.
