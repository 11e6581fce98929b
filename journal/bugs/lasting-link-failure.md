# A lasting failure of one link froze some channels

- **Found by** an independent test, by a model. It was in no release.
- **Symptom.** A stream on one end of the link was disconnected if the other end owned its shard, and lost its unsaved media. With an immediate reconnect, sources were listed 11.6 to 13.4 s apart, against 4.5 s in 0.3.1.
- **Cause.** The relays had been [replaced](../server-state.md#a-failed-link) by making one end slow. That moved the end's shards, but gave its publishers no path to the other end's. The verdict also needed format version 4, and room within the limit on slow servers.
- **Fix.** The relays are back, with the tunnel protocol of 0.3.1. The reason `failed_link` is gone, with its record field and [its exception in ingest](brief-link-failure.md). Distant links are still probed only after unanswered traffic.
- **Result.** On real servers, sources were listed at most 4.6 s apart, and no stream was disconnected. That is one run each for two followers, the leader and a follower, distant servers of seven, and, at format version 3, a relay and an end of 0.3.1.
- **What failed.** 0.3.1 tried one random relay at a time. With two failed links to one server, it could draw the other end repeatedly: 9.6 s in 1 of about 40 virtual runs. Three are now tried concurrently.
- **Limit.** A server with failed links to two neighbors is slow if the limit allows, and then disconnects its streams as an isolated one does.
- **Tests.** `TestStreamsContinueOnBothEndsOfAFailedLink` and `TestServersReachEachOtherAroundAFailedLink`.
