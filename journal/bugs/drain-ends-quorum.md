# `server drain` approved a stop that ended the quorum

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With one of three members dead and a fourth server running, `server drain` said that another member "can be stopped". Its stop ended the service.

**Cause.** Both the request and the command's wait counted only the servers that store segments.

**Fix.** A voter's drain gets 409 unless a majority of the voters replicates and is not draining without it. The command applies the same rule before it returns, since a member can fail during the wait.

**Cost.** A refusal takes 1 s, because the view of a member that has just become ready may lag. A member of a group of one or two cannot be drained; it is restarted without.

**Tests.** `TestDrainThatWouldEndTheQuorumIsRefused` (test/integration) and `TestDrainWaitsWhileTheQuorumNeedsTheServer`.
