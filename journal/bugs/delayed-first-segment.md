# A first segment that was delayed before the server replaced a later broadcast

**Found by** a review of the specification, and reproduced by an independent test of fault histories, each by a model.

**Symptom.** A publisher sends index 0 of broadcast A, gives up, and starts broadcast B. A proxy or the network holds A's request for 2 s. A then replaces B, whose next segment gets 410.
It does not happen if any attempt for A's index 0 was saved before B's, or if the delay is a pause or outage of the server.

**Partly fixed.** TCP can deliver a request long after the server's partition has ended. Index 0 now gets 503 if it is the first request on a connection that was open during a pause or outage
(`TestFirstSegmentOnAConnectionFromBeforeAnOutageIsRefusedOnce`). That costs a publisher one retry.

**Cause.** A broadcast is ordered by its first segment's arrival. The request carries nothing about when it was sent.

**Why it stayed open in 0.3.** Behind a buffering proxy, the server receives the same bytes at the same times as when a second publisher takes over, which must succeed and end B at once.
No rule in the server can tell the two apart. These designs for the rest were considered, and none was built:

| Design | Why not |
| --- | --- |
| Refuse index 0 if its client has closed the connection | FFmpeg's muxers close after every upload, so a restarted FFmpeg could not take over. |
| Date every request by its connection's previous activity | It misses a proxy that connects late, and refuses real takeovers on idle connections. |
| Let B resume unless A sends a second segment | A's segment is listed anyway, and every replaced publisher would get 503 for a segment's duration instead of 410. |
| Let index 0 name the broadcast that it expects to replace | A later stream that has no segment yet would still be disconnected. |
| `Expect: 100-continue`, as for [admin writes](write-delayed-by-proxy.md) | nginx answers it itself, and behind a proxy that drops it no broadcast would start. |

**Fixed for `push`**, and for any publisher that does as it does. The timeline's answer has the store's revision in `Sparecast-Start-Revision`, and index 0 returns it. The owner orders the broadcast by that revision, as it does a stream by its connection.
Behind a buffering proxy, a killed `push` ended its successor in 0 of 6 trials instead of 6. Earlier releases ignore the header.
A `push` that is still retrying index 0 when a later broadcast is saved now gets 410 instead of taking over. The load tool does not send the header, because another request would change its workload.

**Fixed in 0.4.0** by changing the contract that made the two cases look alike: with [publish sessions](../publish-sessions.md), index 0 replaces a live broadcast only with `takeover=true`. The dating by pauses is gone.

**Tests.** `TestDelayedFirstSegmentReplacesNoLaterBroadcast`, `TestDelayedFirstSegmentOfPushReplacesNoLaterBroadcast`, `TestFutureStartRevisionExcludesNoSuccessor`.
