# `server recover` and `server remove` waited 60 s for a silent server

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** If the lost machine came first in `client.yaml`, `server recover` printed nothing for a minute, while the cluster was out of service.

**Cause.** These calls, `restore` and the viewer counts have a timeout of 60 s, which also covered reaching the server.

**Fix.** With several servers, the client first sends `GET /healthz` with the usual 4 s, and goes on to the next server unless it gets any response. Timeouts for connecting and for TLS alone would have missed a paused server without TLS.

**Cost.** One more round trip for each of those calls.

**Test.** `TestLongRequestSkipsASilentServerPromptly`.
