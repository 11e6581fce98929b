# `HTTPS_PROXY` sent Raft's traffic through the proxy

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With `HTTPS_PROXY` in the servers' environment, a cluster never started if the proxy refused internal addresses. With a proxy that worked, its failure stopped every upload. Go exempts loopback, so no test saw it.

**Cause.** etcd builds its transports with `http.ProxyFromEnvironment`, and has no option to replace that.

**Fix.** That function reads the environment once. The store makes the first call with `NO_PROXY=*`, and restores the variable. Webhooks read the environment themselves, and still use the proxy.

**Rejected by reasoning.** Adding the members' hosts to `NO_PROXY` misses a member that moves, and changes the route of a webhook on such a host.

**Cost.** None. It relies on that cache in `net/http`, which the test would show to be gone.

**Tests.** `TestRaftIgnoresTheEnvironmentsProxy` and `TestSenderUsesTheProxyAlthoughTheProcessHasCachedNone`.
