# An admin write that is delayed at or before a load balancer undid later ones

**Found by** an independent test of the [fix for abandoned writes](abandoned-admin-write.md), by a model. Release 0.3.0 has it too.

**How it shows.** A client's link to HAProxy fails for 4 s, or HAProxy is paused. The client abandons the lift of a ban, repeats it elsewhere, and bans again. Then the old request arrives: 36 of 36 bans were undone after the partition, and 30 of 48 after a pause. Without HAProxy, none.

**Cause.** A server dates a request by its connection, and relies on the client's close. HAProxy forwards the request on a fresh connection, and version 2.6 often does not pass the close on, despite `abortonclose`.

| Tried | Result |
| --- | --- |
| An inspection delay in HAProxy; no reuse of server connections | 36 of 36 undone, each |
| The server waits 0.3 s for a close before every proxied write that replaces a record | Still all undone after the partition, and on new connections to a paused HAProxy |
| The same, after a `100 Continue` that should draw a reset from the closed client | The same |

**First fix, since removed.** It covered the commands, and any client that does as they do. They send `Expect: 100-continue`, and the body only after the 100. A server has then dated the request, so every later delay is visible to it,
and a request that was abandoned earlier never gets its body. Writes without a body send `{}`, and the routes that ignore a body now fail if it is incomplete.
It costs a round trip for each write, and a proxy that drops the header makes the commands time out. A drain or removal gets 503 if the operator's round trip exceeds 1 s.
An independent test of this, by a model, showed that it does not help behind nginx, which answers the 100 itself. It also found that `server recover` did not read the new body, so an interrupted one
ran after a pause. All write routes now read it.

**Fix.** A paused proxy delivers the same bytes at the same time as it would for a new write, so no rule in the server can tell them apart. The client now states the version that it has seen: [conditional writes](../conditional-writes.md).

**Tests.** `TestWriteAbandonedAtAPausedBalancerUndoesNoBan`, `TestAbandonedAttemptOfACommandUndoesNoLaterCommand`, `TestAbandonedWriteUndoesNoLaterWrite`.
