# The public certificate locked workers and commands out

- **Showed:** after `tls.public_certificate` was set, as OBS needs for RTMPS, workers and `sparecast status` failed to verify `listen.http`.
- **Cause:** the public certificate replaced the cluster's for every client.
- **Fix:** `pki.Certificates.Select` chooses by SNI; see [the decision](../certificates.md).
- **Test:** `TestPublicCertificateIsSelectedByName`.
