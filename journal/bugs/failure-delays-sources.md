# A server's failure delayed sources by up to 2.7 s

**Found by** the release's run of `server-faults.yaml`, and traced by a model.

**How it showed.** At peak counts, a crash of the etcd leader delayed a source by 2.75 s, and a pause or a partition of any server by 1.8 to 2.0 s.

**Cause.** The publisher's second attempt began after 1 s, and its TLS handshake competed with two or three of each displaced worker. The takeover's calls to etcd waited for their hedges after the election.

**Fix.** Clients connect to their next server in advance, a hedge follows the verdict on the first server, and calls follow the election. [The decision](../failover-delay.md) has the runs.

**Cost.** One more idle connection per worker and publisher.

**Tests.** `TestHedgeFollowsTheVerdictOnASilentServer`, `TestWorkerJoinsItsSuccessorWithoutADial` and `TestPublisherConnectsToItsNextServerInAdvance`. Only `benchmarks/failover/run.sh` covers the calls to etcd.
