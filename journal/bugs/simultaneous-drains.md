# Simultaneous drains were all accepted

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Three servers were each asked to drain at the same time. All agreed, and none was ready.

**Cause.** Each checked its own view, which shows a drain only after the next heartbeat has arrived.

**Fix.** One server at a time decides. It announces that it is deciding, and asks the others whether they are; on a conflict, the higher name withdraws. It then asks every server whether it is draining.
A server that does not answer, or runs an earlier release, is judged by the view as before.

**Rejected by reasoning.** A list of drains in etcd: an entry would outlive a rollback to a release that does not remove it, and block other drains.

**Cost.** Two calls to every server for each drain, and up to 1 s if one of them hangs.

**Test.** `TestAtMostOneOfSimultaneousDrainsIsAccepted` (test/integration).

Release 0.4.0 replaced this mechanism, and its tests, with [conditional writes](../conditional-writes.md).
