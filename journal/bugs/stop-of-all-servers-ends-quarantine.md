# A stop of all servers ended the quarantines

- **Found by** the model that fixed [the restart of one server](restart-ends-quarantine.md).
- **Symptom.** After a power loss of the cluster, no worker was quarantined.
- **Cause.** The copies were only in memory.
- **Fix.** The controller stores the remaining times in etcd every 2 s, and a server loads them before it registers. That needs no shared clock.
- **Cost.** One read every 2 s, and one commit while a worker is quarantined. Downtime does not count toward the 10 minutes. A quarantine of the last 3 s before the stop can still be lost; the worker's first result is then checked again.
- **Test.** `TestQuarantineOutlastsAPowerLossOfAllServers`.
