# An upgrade locked out a proxy that sends no SNI

- **Showed:** with `tls.public_certificate`, HAProxy marked each server down once it was upgraded from 0.3.1, while `/readyz` passed. Never released.
- **Cause:** 0.3.1 presented the public certificate to every client, so the proxy trusted only the public authority. Selection by SNI gave it the cluster's.
- **Fix:** `tls.public_without_sni`, which is true unless `init` has written false; see [the decision](../certificates.md). Workers and commands also state their trust in an operator's own authority.
- **Test:** `TestCertificateForAClientWithoutSNI`, `TestOnlyNewClustersKeepTheirOwnCertificateWithoutSNI`.
