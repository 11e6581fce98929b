# A paused origin delays a blocking reload at the edge by several timeouts (open)

**Found by** an independent test of delivery, by a model.

**How it shows.** With one of three servers paused, 7 of 139 blocking reloads returned more than 3 s after their entry was listed, the slowest after 5.7 s. Plain reloads took at most 2.0 s, as documented.

**Cause.** A blocking reload is a wait and an update, and may queue behind a plain update. Each of the three can go to the paused origin, for 2 s.

**Considered, not built.** Marking an origin down after a timeout: healthy origins time out during every start of a broadcast, so a busy edge would mark them all. Sending the update to the origin that ended the wait: stock nginx then has no keep-alive and no failover.
An edge whose only origin is HAProxy's viewer port avoids paused servers by its health checks; that is untested.

**Test.** `TestPausedOriginCostsABlockingReloadOneTimeout`, expected to fail.
