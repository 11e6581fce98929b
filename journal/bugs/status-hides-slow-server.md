# The status calls a slow server "draining"

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A server with delayed links had lost its shards and failed `/readyz`. The status listed no problem, and no alert covered it.

**Cause.** The status copied only the flag that a slow server shares with a drained one.

**Fix.** It has the field `slow` and the problem "Server slow". `sparecast_server_slow` feeds the alert `SparecastServerSlow`.

**Tests.** `TestDiagnoseNamesEachProblem`, `TestServerWithThePeerURLOfAnotherIsReportedAsSlow` and the rule's case in `alerts_test.yaml`.
