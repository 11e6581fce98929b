# A slow server keeps its shards during a drain

**Found by** an independent test of the clients' histories, by a model.

**How it showed.** One of three servers drained, and another had 400 ms of delay. It kept 32 shards, and sources took up to 10.8 s.

**Cause.** A draining server's accusation did not count, so that two servers would stay eligible for copies. But writes have since used a draining server as their last resort.

**Fix.** Every live accuser counts, as long as one eligible server remains. Of the draining servers, a write tries the slow one last.

**Cost.** One server then owns all shards, as it does when the other has died.

**Tests.** `TestDrainingServerCountsAsAnAccuser`. `TestSlowServerLosesItsShardsWhileAnotherDrains` runs the case under load, where [the server's own verdict](blocked-egress.md) also suffices.
