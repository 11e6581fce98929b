# One failed link stops a server's renditions

**Found by** an independent test of the clients' histories, by a model.

**How it showed.** Only the packets between two of three servers were dropped, and one of them was a small pool's delegate. Every 160p30 entry of the other's channels became a gap, and the delegate answered their uploads and playlists with 503. All servers stayed ready.

**Cause.** One accuser gives no verdict, by design, and no request had a second path.

**Fix.** All peer traffic now uses one dialer, which opens a tunnel through a third server while the direct link has failed and both ends are healthy. TLS stays end to end.
Neighbors notice after 1 s of late probes. Other pairs took about 5 s, until [a later fix](distant-link-fails-unnoticed.md). Probes and etcd stay direct, so verdicts do not change.
Each second the probes carry 9 KiB in both directions, because small ones pass a link that drops only large packets.

Draining one end was the alternative. It gives up a healthy server, does nothing for pairs that do not probe each other, and leaves that end's publishers without a path. Forwarding each kind of request would have needed five mechanisms.

**Cost.** The relay carries the pair's traffic, and each change of route fails the calls in progress. A relay of an earlier release refuses tunnels. Padding adds 36 KiB/s to each probed link.

**Tests.** `TestServersReachEachOtherAroundAFailedLink` and `TestLinkThatDropsOnlyLargePacketsFails`.

**Later.** Draining one end was built after all, and [removed again](lasting-link-failure.md).
