# A server with another's peer URL stops its channels

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A server was started from a copy of another's configuration, under a new name. It took a quarter of the shards and passed `/readyz`, but their channels got no answers.

**Cause.** Its probes were answered by the server that really had the address.

**Fix.** A probe's answer names the server. A starting server probes its own URL, and exits with a message if another one answers. If that one is down at the time, the peers' probes fail later, so the server counts as slow and has no work.
Comparing the registered URLs would miss two names of one address, and refuse a quick replacement under a new name.

**Cost.** A server that cannot reach its own URL starts up to 1 s later.

**Tests.** `TestOwnURLIsRefusedOnlyIfAnotherServerAnswers` and `TestServerWithThePeerURLOfAnotherIsReportedAsSlow`.
