# Viewers wait behind a slow server's queued responses

**Found by** fault tests on separate machines, traced by a model.

**How it showed.** With one link at 20 Mbit/s the shards moved within 1 s, but appends were seen up to 8.3 s apart.

**Cause.** The server refused viewers, but each refusal waited behind the responses that the kernel had yet to send.

**Fix.** A server that becomes slow resets its viewers' connections. In four faults per build on separate machines, the longest interval between appends fell from 7.7 s to 5.9 s.
A first version reset every connection that had ever carried a viewer, and lost HTTP broadcasts behind a load balancer. A connection with another request in progress is spared.

**Cost.** Its viewers see a reset instead of a 503. A proxy cannot retry a response that it has begun to forward, so that segment [ends short](interrupted-segment.md) of its `Content-Length`, as at a crash.

**Test.** `TestSlowServerResetsOnlyViewers`.
