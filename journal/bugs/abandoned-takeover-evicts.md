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
