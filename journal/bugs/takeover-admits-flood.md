# A takeover admits broadcasts into the room that it needs

**Found by** a model, in the runs of [CPU starvation](cpu-starvation.md).

**How it showed.** Three full servers were refusing a flood when one became slow. Within 2 s the live channels rose from 1,025 to 1,311, and the two survivors stayed saturated until the run ended.

**Cause.** Two intervals in which the failed server's channels counted nowhere.

- The [higher limit after a failure](admission-after-failure.md) applied from the verdict, 1.3 s before the shards were loaded. That fix had introduced this.
- A loaded shard's channels counted only from the next sample, and the starts that had waited for the load came first. This one is from reading.

**Fix.** The limit rises only once every shard has an eligible owner and this server has loaded its own. A shard reserves room for its live channels as it is loaded.

**Cost.** During a handover, a server above the usual limit refuses new broadcasts.

**Tests.** `TestTakeoverIsPendingUntilTheShardsAreLoaded` and `TestTakeoverCountsItsChannelsBeforeTheNextSample`.
