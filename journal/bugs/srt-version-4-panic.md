# Three SRT datagrams end a server

**Found by** an independent design review, by a model.

**How it showed.** A handshake of version 4 with any valid stream key, then one HSRSP control packet, ended the server with a nil dereference.

**Cause.** The listener accepted version 4. In gosrt 0.14, such a connection called a function that is set only for callers.

**Fix.** gosrt 0.19 has the fix, and version 4 is now rejected, because it has no stream ID by its specification. A panic in gosrt's own goroutines cannot be caught from outside.
One while reading or parsing a publisher's stream, over any protocol, now ends only that publisher, with a reason in the channel's status.

The new gosrt also showed that rejection codes were 1000 too low, so FFmpeg printed "Unknown or erroneous". They are now 2000 plus the HTTP status, which libsrt reports as 1000 plus the status.

**Tests.** `TestHandshakeOfVersion4IsRejected`, `TestUnsolicitedControlPacketsAreIgnored` (srt), and `TestPanicEndsOnlyItsPublisher` (ingest).
