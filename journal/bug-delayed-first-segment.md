# A first segment that is delayed before the server replaces a later broadcast (open)

**Found by** a review of the specification, and reproduced by an independent test of fault histories, each by a model.

**Symptom.** A publisher sends index 0 of broadcast A, gives up, and starts broadcast B. A proxy or the network holds A's request for 2 s. A then replaces B, whose next segment gets 410.
It does not happen if any attempt for A's index 0 was saved before B's, or if the delay is a pause or outage of the server.

**Partly fixed.** TCP can deliver a request long after the server's partition has ended. Index 0 now gets 503 if it is the first request on a connection that was open during a pause or outage
(`TestFirstSegmentOnAConnectionFromBeforeAnOutageIsRefusedOnce`). That costs a publisher one retry.

**Cause.** A broadcast is ordered by its first segment's arrival. The request carries nothing about when it was sent.

**Why it is open.** Behind a buffering proxy, the server receives the same bytes at the same times as when a second publisher takes over, which must succeed and end B at once.
No rule in the server can tell the two apart. These designs for the rest were considered, and none was built:

| Design | Why not |
| --- | --- |
| Refuse index 0 if its client has closed the connection | FFmpeg's muxers close after every upload, so a restarted FFmpeg could not take over. |
| Date every request by its connection's previous activity | It misses a proxy that connects late, and refuses real takeovers on idle connections. |
| Let B resume unless A sends a second segment | A's segment is listed anyway, and every replaced publisher would get 503 for a segment's duration instead of 410. |
| Let index 0 name the broadcast that it expects to replace | This is exact, but a new part of the protocol, which no existing publisher sends. It is the fix to build. |

**Test.** `TestDelayedFirstSegmentReplacesNoLaterBroadcast`, an expected failure.
