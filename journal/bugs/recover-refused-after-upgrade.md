# `server recover` refused the admin token after an upgrade from release 0.2

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** If one of three machines did not return from the upgrade, the command got 503 on both others.
- **Cause.** Without a quorum, a server checks tokens against a file that release 0.2 never wrote. Its configured token may be revoked, so that cannot replace the file.
- **Fix.** Such a server takes the configured token together with a proof of the cluster secret, which the command reads from beside `client.yaml`. That secret already gives access to every peer route. A token alone, revoked or not, is still refused. Reading the tokens from the stopped member was rejected: a revocation may be only in its unapplied log.
- **Cost.** One optional header.
- **Test.** `TestRecoveryWithoutSavedTokensNeedsTheClusterSecret`.
