# An abandoned takeover evicted the live publisher

- **Found by** an independent test of the core, by a model.
- **Symptom.** A killed `push --takeover`, whose index 0 arrived after a partition of 5 s, replaced the live stream. So did a file of 60 s that FFmpeg had posted to a paused server.
- **Cause.** A start revision counted as a sign of the client, at any age. And `net/http` sees a close only after the body's end, which a long stream's reader does not reach.
- **Fix.** Both need a connection that the kernel shows as open. Recent data still confirms a client that sends no start revision.
- **Cost.** An index 0 with a start revision takes over only if its client waits for the answer. A proxy that keeps its own connection open still hides the close.
- **Tests.** `TestTakeoverLapsesWhenItsClientLeavesBehindAnUnreadBody`.
