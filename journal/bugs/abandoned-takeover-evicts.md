# An abandoned takeover evicted the live publisher

- **Found by** an independent test of the core, by a model.
- **Symptom.** A killed `push --takeover`, whose index 0 arrived after a partition of 5 s, replaced the live stream. So did a file of 60 s that FFmpeg had posted to a paused server.
- **Cause.** A start revision counted as a sign of the client, at any age. And `net/http` sees a close only after the body's end, which a long stream's reader does not reach.
- **Fix.** Both need a connection that the kernel shows as open. Recent data still confirms a client that sends no start revision.
- **Cost.** An index 0 with a start revision takes over only if its client waits for the answer.
- **Tests.** `TestTakeoverLapsesWhenItsClientLeavesBehindAnUnreadBody`.

## Behind HAProxy

An independent test of the proxies, by a model, stalled the balancer's link to a server for 6 s. All four takeovers whose clients had left after 1 s evicted the live publisher, because HAProxy kept its own connection open.
Takeovers with a start revision now have a backend with `abortonclose`. The test is `TestBalancerPassesOnTheCloseOfAnAbandonedTakeover`. The cost is one more backend.

HAProxy 2.6 still missed the close of an HTTP/1.1 client whose whole request arrived in its first read, of up to 40 KB, which precedes the choice of a backend.
So the frontend has the option too, through its defaults. It aborts no other upload: `TestBalancerCompletesAnUploadWhoseClientHasClosed`.
The start revision's age could not decide, because a live input may take any time to give its first segment.

## Without a start revision

An independent test of clients, by a model, repeated that with the manual's `curl` request, which has no start revision. It evicted the publisher in 4 of 4 cases behind HAProxy, and in 6 of 6 directly, because its data was recent when the link returned.
Recent data now confirms only an index 0 without `Content-Length`, as FFmpeg sends it, and HAProxy passes on the close of the others. The cost is that such a client must wait for its answer, and must not half-close, which no server can tell from a close. It gets 503 then, and behind HAProxy 400 or no answer, although its segment may be saved.
A further test found that HAProxy matched only `takeover=true`, while the server also accepts `True`, `1` and `t`. It now matches them all (`TestBalancerPassesOnTheCloseOfAnAbandonedTakeover`).

**Open.** A chunked index 0, or a posted file, that a stalled link delivers with its close still takes over. FFmpeg's valid takeover has the same bytes at the same instants, so no server can tell them apart.
`TestTakeoverOverHTTPNeedNotWaitForTheAnswer` requires that outcome for FFmpeg.
