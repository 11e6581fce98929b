# A server that cannot open connections keeps its shards

**Found by** an independent test of storage, by a model.

**How it showed.** A firewall rule dropped one server's connections to its peers, but not theirs to it. It failed `/readyz` and closed its workers' sessions, yet kept 21 shards, whose renditions were all gaps.

**Cause.** The server found itself at fault, but only its own view said so. The others' probes succeeded, and its heartbeats committed.

**Fix.** Its heartbeat now lists itself among the accused, and the others take its word while a healthy server remains. The format is unchanged; an earlier release counts one accuser.

**Test.** `TestOthersLearnThatAServerFindsItselfAtFault`.
