# Blocking reloads of one playlist made servers slow

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** From about 9,000 waiting viewers per one-core server, healthy servers counted as slow in turn, and reset their viewers.
- **Cause.** One listing woke every waiting request, and each had its own call to the owner. The woken requests then preceded those of other channels, and used up the viewers' share of the cores.
- **Fix.** [Equal requests share their calls, and a hot channel follows the others](../hot-channels.md). Requests for a hinted part, and failed waits, now take their turn too.
- **Cost.** A request that arrives in the last 100 ms before a listing may need a further round trip to the owner and a read of etcd.
- **Tests.** `TestBlockingReloadsOfOnePlaylistShareACallToItsOwner`, `TestCallsAreBoundedByTimeAndNeverOlderThanTheirRequests`, `TestHotChannelDelaysNoOtherChannelAndIsNoOverload`, `TestOnlyAHotChannelsRequestsFollowTheOthers`.
