# An abandoned admin write undid later writes

**Found by** two independent tests, of fault histories and of delivery, each run by a model.

**Symptom.** A client sent a write to a paused server, gave up after 1 s, repeated it elsewhere, and then banned, rotated, deleted or created
the channel. When the server resumed, it applied the old write: 8 to 12 of 36 confirmed changes were undone in each run.

**Cause.** A write was computed from whatever state was current when it reached the front of the queue, and again after each conflict.
Nothing related it to the time at which it was sent. HAProxy also hid the client's close, and could pass the request to another server after it.

**Fix.** A request has a deadline, 0.5 s after its earliest possible arrival (`registry.WithCaller`). For 2 s after a pause or a loss of the store,
the earliest arrival is the start of that interruption. The mirror notes when each key changed, and a write that would replace a record changed after
the deadline gets 503. The transaction is conditional on those records, so a delay inside the store is covered too. A channel write that changes
nothing is stored anyway, because a repeated ban must also supersede a delayed lift. A bulk update of viewers compares only the counts: it takes
seconds, and would starve beside ordinary writes. Drains and removals have no record to compare, so they get 503 if they arrive after the deadline or wait 1 s, and the drained server
refuses the call for 2 s after its own pause. HAProxy has a backend for admin routes with `abortonclose`.

**The first fix was incomplete.** A further independent test, by a model, cut a server off for 14 s. The client's kernel retransmitted the closed connection's request up to 12 s after the
partition, and 24 of 24 bans were undone, also behind HAProxy. So a request is also dated by its connection's previous request (`socket.RecordRequest`). If the server was interrupted since, that
date sets the deadline. Otherwise the connection was idle, or cut off from the client only. A write that the date would refuse then waits 0.3 s for the client's close, and proceeds without one.
Refusing those too would give 503 to ordinary connection pools in a healthy cluster.

The first fix also made `restore --on-conflict overwrite` fail halfway beside the site's viewer updates, which a test of the operator's tools found. A restore now ignores changes of the count alone.

A test of the fix, by a model, found that a bulk update which repeats the stored counts is not stored, so an abandoned one undid it. A bulk update that arrives delayed now gets 503 (`TestViewerUpdateOfUnknownAgeIsRefused`).
It also showed that [a delay at or before a proxy](write-delayed-by-proxy.md) is still open.
Later fixes cover [requests that change nothing](unchanged-write-is-undone.md) and [drains on a slow link](abandoned-drain-request.md).

**Rejected.** Ignoring changes of the viewer count for all writes, which would spare 7 of 838 bans a 503 at a round trip of 80 ms: in a snapshot of the mirror, a lift and a ban beside a new count look like such a change. Refusing every write for 2 s after a pause misses delays inside the server, and refuses writes that conflict with nothing.
`abortonclose` on all routes would drop FFmpeg's uploads, which close without waiting for the answer.

**Cost.** For 2 s after an interruption of 0.5 s (pause) or 1 s (store), a second write to one channel, and any drain, gets 503. The CLI now retries for 3 s instead of 0.9 s.
An unchanged PUT costs a commit. After an interruption, each older connection can get one more 503. A delay that the server does not notice is harmless only if the client closes the connection.

**Tests.** `TestAbandonedWriteUndoesNoLaterWrite`, `TestRequestOfUnknownAgeIsNotConfirmed`, `TestDelayedWriteSucceedsBesideOtherWrites`,
`TestWriteOnASilentConnectionWaitsForItsClose`, `TestRequestIsDatedByItsConnection`, `TestRestoreOverwritesMovedKeysBesideViewerUpdates`.

Release 0.4.0 replaced this mechanism, and its tests, with [conditional writes](../conditional-writes.md).
