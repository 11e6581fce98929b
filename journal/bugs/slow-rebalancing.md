# With many shards, a new server needs minutes for its share

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** With 1,024 shards, a fourth server had 115 of its 256 after the promised minute.

**Cause.** A server took one shard per step, whatever their number.

**Fix.** A step takes up to 1/64 of all shards, which is the same share of the load as with the default count.

**Test.** `TestAddedServerGetsItsShareWithinAMinuteWithAnyShardCount`.
