# A paused server froze viewers behind HAProxy

**Found by** an independent reading of the delivery code, by a model, and then reproduced with three servers and Chromium.

**How it showed.** After `SIGSTOP` of one server, two of six blocking reloads waited 30 s and got 504. One of three watch pages froze for 2.1 s, until its own timeout.

**Cause.** HAProxy marks a paused server down after about 2.5 s, which does not affect the requests already sent to it. Those had a timeout of 30 s, and no retry after it.

**Fix.** On both ports, a viewer's request moves to another server after 5 s, in up to seven attempts. In the same case no page froze, and no reload took over 5.0 s.

**Tried.** A timeout of 2 s for playlists. An independent test of that, by a model, found two regressions. The TLS handshakes of 1,000 viewers' retries made HAProxy mark healthy servers down, and Chromium's native player got 504 at a broadcast's start.
The retry test's limit for a playlist [rose with the timeout](../test-changes.md#after-5aff1fd).

**Cost.** A reload that blocks for over 5 s, as at a start or a reconnect, is sent again, which [needed HTTP/2](balancer-retry-handshakes.md). A request that gets 503 has seven attempts instead of three.

**Test.** `TestBalancerRetriesViewerRequestsAfterATimeout`. `TestBalancerLetsAReloadBlockForFourTargetDurations` checks the number of attempts, and `TestBalancerSendsAnOrdinaryBlockingReloadOnce` the timeout.
