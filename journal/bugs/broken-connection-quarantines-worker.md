# A connection that closed inside a heartbeat quarantined its worker

- **Found by** an independent test of workers, by a model.
- **Symptom.** A proxy closed the connection after a frame's header, and all servers refused the healthy worker for 10 minutes.
- **Cause.** `coder/websocket` reports that end of the connection as the end of the message, also in version 1.8.17. The empty heartbeat counted as malformed.
- **Fix.** `Stream.Receive` checks that the frame is complete.
- **Limit.** Workers send each message in one frame. If a proxy divides it, and closes between the parts, the library does not tell.
- **Rejected by reasoning.** A closing handshake would show whether the connection is alive, but a silent worker could then block the dispatcher for 5 s.
- **Cost.** One empty read for each message.
- **Test.** `TestConnectionThatClosesInsideAMessageIsNotMalformed`.
