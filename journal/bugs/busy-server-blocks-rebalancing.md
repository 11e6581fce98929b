# A server without spare CPU keeps an added one from its shards

**Found by** an independent test of admission, by a model.

**How it showed.** Beside a restarted server on a busy core, an added, idle server never got more than one shard above that server's count.

**Cause.** Only the server with the fewest shards rebalanced, and the fix for [CPU starvation](cpu-starvation.md) had stopped that one.

**Fix.** Any server below an equal share rebalances. The shards that the busy one declines stay with their owners.

**Test.** `TestServerWithoutSpareCPUKeepsNoOtherFromItsShare`.
