# Restarts of all servers refuse real-time segments

**Found by** an independent test of storage and failover, by a model.

**How it showed.** After repeated kills of the whole cluster, a publisher of 1 s segments got 429 for 23 s.

**Cause.** After such a restart no server can date the saves, so each one counted as 7.5 s old. Restarts less than 16.5 s apart kept the window from sliding.
Once it had 128 entries, they all seemed to have been saved within 24 s, which is the rate limit.

**Fix.** A save that cannot be dated counts as at least as old as the media after it.

**Cost.** The start of a burst that came just before the restart can leave the playlist 12 s after it, instead of 16.5 s.

**Test.** `TestRestartsOfAllServersRefuseNoRealTimeSegment`.
