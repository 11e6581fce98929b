# A paused server froze viewers behind HAProxy

**Found by** an independent reading of the delivery code, by a model, and then reproduced with three servers and Chromium.

**How it showed.** After `SIGSTOP` of one server, two of six blocking reloads waited 30 s and got 504. One of three watch pages froze for 2.1 s, until its own timeout.

**Cause.** HAProxy marks a paused server down after about 2.5 s, which does not affect the requests already sent to it. Those had a timeout of 30 s, and no retry after it.

**Fix.** On both ports, a viewer's request moves to another server after 2 s for a playlist, or 5 s for anything else, in up to seven attempts. In the same case no page froze, and no reload took over the usual 4.0 s.

**Cost.** As behind nginx, a healthy blocking reload is sent again every 2 s, on a new connection, and ends with 504 after 14 s. A request that gets 503 has seven attempts instead of three.

**Test.** `TestBalancerRetriesViewerRequestsAfterATimeout`. `TestBalancerLetsAReloadBlockForThreeTargetDurations` checks the number of attempts.
