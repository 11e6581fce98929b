# A server with an expired certificate kept its shards

- **Found by** an independent test of the fixes to peer connections, by a model. Release 0.3.0 has it too.
- **Symptom.** One running server's certificate expired. Two of six channels could not start on any server, and the status named no problem.
- **Cause.** The probes keep their established connection. The [check after a failed dial](blocked-new-connections.md) sees TCP, and no failed handshake.
- **Fix.** Neighbors tell each other their certificates' expiry. A server drains itself once its own has passed, if two servers remain and all live neighbors' are over a minute later. Its log and `/readyz` name the certificate.
  The order comes from the certificates alone, so neither a common expiry nor a wrong clock can drain two neighbors. The drain lasts until a restart or `server resume`.
- **Tried** in 7fe14b7: failing the probes, as a starved server does. On busy cores that verdict flapped, and each switch to a relay reset connections that could not be replaced. After another server's crash, starts then failed in three of six runs, against none of five without a fix.
- **Result.** In an idle cluster of real processes, 24 of 24 channels started 40 s and 85 s after the expiry, against 12 before. With live channels, 239 of 240 started in 20 runs; the other's error was not recorded.
  Starts and uploads continued after another server's crash (six runs), and when the other two certificates expired 70 s later (one run).
- **Limit.** Certificates that expire together are several failures at once: nothing is drained, and only established connections work. Nothing warns beforehand.
- **Tests.** `TestServerWithAnExpiredPeerCertificateIsNotReady`, `TestCommonExpiryOfPeerCertificatesDrainsNoServer`, `TestOnlyTheFirstOfThreeOrMoreCertificatesToExpireDrains`.
