# Members with `metadata_only` misreported, and could not be drained

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** In a healthy cluster, `SparecastControllerUnreachable` fired for each such member, they reported 64 unowned shards and no workers, `server drain` got 404, and an operator's command waited 3 s at each of them.

**Cause.** Such a server builds every component and serves its routes and metrics, but starts only etcd. It never registers, and the drain knew only registered servers.

**Fix.** Its public listener serves the probes and etcd's metrics, and answers everything else with 503 at once. A drain accepts it by its name in `members`, checks the quorum, and fails its `/readyz`.

**Cost.** None.

**Test.** `TestMetadataOnlyMembersDrainOneAtATimeAndReportOnlyEtcd` (test/integration).
