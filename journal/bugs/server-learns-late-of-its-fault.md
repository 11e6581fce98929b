# A server learns late that it has lost its work

**Found by** random fault schedules in virtual time and fault tests on separate machines, traced by a model.

**How it showed.** A server that was cut off from etcd alone kept workers and viewers for 2.5 s after its shards had moved. A leader with slow links took 5.5 s to find itself slow.

**Cause.** Only the metadata store told a server that it was silent. And two accusations had to cross its bad links at the same time; that part is inferred.

**Fix.** Probes also accuse a silent server. In a cluster of up to five, one accuser convinces a server whose own links are mostly bad.

**Tests.** `TestSilentServerEndsBlockingReloads`, `TestOneAccuserConvincesAServerOnlyInASmallCluster` and `TestServerFindsItselfAtFaultUnlessAPeerHasLateLinksToo`.
