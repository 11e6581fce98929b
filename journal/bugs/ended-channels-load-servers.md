# Channels that once broadcast load the servers

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** With 120,000 such channels and none live, admission counted up to 0.43 of each core. In a model of the commit loop with 60,000 on one server, three shards never truncated their logs.
- **Cause.** Only a deletion removes a channel from its shard. Every commit, sweep, snapshot and takeover visits it, and a commit's one snapshot part goes to the first shard that asks.
- **Open.** Ended channels need their own map and keys. No fix has been built.
- **Expected failure.** `TestIdleServersVisitNoChannelWhoseBroadcastHasEnded`, for the sweep.
