# A paused origin delays a blocking reload at the edge by several timeouts

**Found by** an independent test of delivery, by a model.

**How it shows.** With one of three servers paused, 7 of 139 blocking reloads returned more than 3 s after their entry was listed, the slowest after 5.7 s. Plain reloads took at most 2.0 s, as documented.

**Cause.** A blocking reload is a wait and an update, and may queue behind a plain update. Each of the three can go to the paused origin, for 2 s.

**Tried.** A second list of the origins for updates, in shared memory. Of the test's 200 reloads, 26 or 27 wait twice as shipped, 1 with `least_conn`, and 1 or 2 with `max_fails=1` (three runs each).
Both learn only from other requests, so they do nothing for a quiet edge, and the worst case stays. Healthy origins also time out during every start of a broadcast, so `max_fails` would mark them all. Neither was kept, since operators would have to list every origin twice.

**Also tried.** Sending the update to the origin that ended the wait, only if that answered within 50 ms after a failed attempt. Other updates keep their keep-alive, and `@store_retry` gives the failover.
The test then passes, but real servers do not: in three pauses the slowest blocking reloads took 6.5, 6.9 and 9.2 s, of which 4 s are the segment's; as shipped, 8.0 s in one pause. A reload can still queue behind a plain update.
It was not kept. The origin's address also travels in a header, with which any local user could have the origin secret sent elsewhere.

**Fix.** Healthy origins no longer time out, so [the first timeout marks the paused one](../edge-timeouts.md) for all requests. Requests that reached it before that mark still wait, so a reload in the first 2 s of a pause can queue behind one.

**Test.** `TestPausedOriginCostsABlockingReloadOneTimeout`.
