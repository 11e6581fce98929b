# `init --zone` put etcd's majority into one zone

**Found by** an independent test under load, by a model.

**Symptom.** With six servers listed zone by zone, the first zone's loss stopped the cluster. Nothing had warned of it.

**Cause.** The members were the first three servers.

**Fix.** `init` takes each member from the zone and host that have the fewest. It takes five, unless three survive more: with zones of 3, 1 and 1 servers, five would put a majority into the first.
`init` and the status name a zone or host whose loss stops the cluster.

**Tests.** `TestMembersAreSpreadOverZonesAndHosts` and `TestDiagnoseReportsTheLayout`.
