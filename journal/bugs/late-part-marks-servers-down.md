# One late part made HAProxy mark every server down

- **Found by** an independent test of clients and connectors, by a model. Release 0.4.0 has it.
- **Symptom.** With TLS and 1,500 viewers of hinted parts, a broadcaster's stall of 1.5 s made HAProxy answer other channels with 503, until long after the stall.
- **Cause.** Parts use HTTP/1.1 and a timeout of 1.1 s. Their requests timed out together, each timeout closed a connection, and the new TLS handshakes delayed the health checks and the next parts. The [fix for playlists](balancer-retry-handshakes.md) does not suit parts, which can exceed HAProxy's buffer.
- **Fix.** HAProxy sends `Sparecast-Retry-Limit: 900`, after which a running server answers 503 without a body, and the retry keeps the connection. It is not nginx's `Sparecast-Wait-Limit`, because HAProxy must pass that one's 425 to an edge in front of it.
- **Cost.** A request for a part waits 6.3 s in all, instead of 7.7 s. Servers of 0.4.0 ignore the header.
- **Tests.** `TestBalancerRetriesALatePartOnExistingConnections`, `TestLowerLimitOfTwoProxiesSelectsTheStatus`.
