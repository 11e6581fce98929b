# The changelog omitted that an emptied cluster may refuse its servers' admin token

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With read-only secrets, as under systemd, a restore by release 0.3.1's manual got 401 unless the command had `cluster.secret`.

**Cause.** Release 0.4.0 [takes first tokens](../first-tokens.md) only from files that have their revocations beside them. `docs/api.md` and the error said so, and the changelog did not.

**Fix.** The changelog names the break and its step. The behavior cannot return: a server with an empty disk and a read-only directory has the same state whether or not the token in its file was revoked, so accepting it would revive revoked admin tokens.

**Cost.** None.

**Test.** `TestEmptiedClusterRefusesARevokedTokenInItsFiles` shows what accepting it would break. `TestEmptyClusterWithReadOnlySecretsAcceptsItsAdminToken` is an expected failure.
