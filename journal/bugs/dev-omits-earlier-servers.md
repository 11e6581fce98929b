# `dev` continued a cluster without some of its servers

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** After `dev --servers 5`, a plain `dev` reported "CRITICAL 2 servers down".
- **Cause.** It compared only the etcd members with the directory's, and both sizes have three.
- **Fix.** It refuses fewer servers than the directory has configurations, and names the flag's value.
- **Cost.** A smaller cluster needs another `--data-dir`.
- **Test.** `TestDirectoryOfALargerClusterIsRefused`.
