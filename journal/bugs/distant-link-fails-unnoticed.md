# Servers that are not neighbors notice a failed link after 5 s

**Found by** CI: `TestServersReachEachOtherAroundAFailedLink/7_servers` failed in 4 of 100 runs.

**How it showed.** Viewers stalled for 2.4 s. The two servers switched to a relay about 5 s after their link had failed.

**Cause.** [Nothing probed that link](one-failed-link.md). A connection had to time out (3 s), then its replacement (1 s), then the dialer's own attempt (1 s). A link that dropped only large packets was never noticed.

**Fix.** The monitor probes every other live server five times a second, with the same padding, and a second without a response fails the link. These probes accuse nobody.
The test then passed 150 of 150 runs.

**Rejected.** The neighbors' limit of 150 ms: only neighbors learn whether a busy server explains a late probe, so all others would reset their connections to it.
A check in the dialer would have repeated the monitor's padding, its protection against pauses and its hold against flapping.

**Cost.** Above five servers, each further pair exchanges ten probes and 36 KiB a second.

**Tests.** `TestDistantServersNoticeAFailedLinkAsSoonAsNeighbors` and `TestLinkThatDropsOnlyLargePacketsFails`.

**Replaced.** That cost grew with the square of the cluster. Such links are now probed [only after unanswered traffic](../server-state.md). The first test is now `TestDistantServersNoticeAFailedLinkAtItsFirstUse`.
