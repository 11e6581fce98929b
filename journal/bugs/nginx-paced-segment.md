# nginx gives up on a segment that the origin paces

- **Found by** an independent test of the defaults, by a model, on release 0.3.1, with mock origins.
- **Symptom.** A segment that every origin delayed by 1.5 s got 504 after nine requests.
- **Cause.** The shipped `proxy_read_timeout` is 1 s, so that a paused origin is left quickly. An origin whose link is busy holds a response for up to 4 s, and sends nothing that tells the two apart.
- **Fix.** After two timeouts, which [mark their origins](../edge-timeouts.md), the edge waits for 5 s.
- **Test.** `TestEdgeWaitsForAPacedSegment`.
