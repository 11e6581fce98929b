# A server with an expired certificate kept its shards

- **Found by** an independent test of the fixes to peer connections, by a model. Release 0.3.0 has it too.
- **Symptom.** One running server's certificate expired. Two of six channels could not start on any server, and the status named no problem.
- **Cause.** The probes keep their established connection. The [check after a failed dial](bug-blocked-new-connections.md) sees TCP, and no failed handshake.
- **Fix.** Neighbors tell each other their certificates' expiry. A server fails its probes once its own has passed, if it has two or more live neighbors and all of theirs are over a minute later. It is then drained, and `/readyz` names the certificate.
  The order comes from the certificates alone, so neither a common expiry nor a wrong clock can drain two neighbors. The first stays drained when the others expire, because its idle connections have closed by then.
- **Result.** On real processes, 36 of 36 channels started after the expiry, against 21 before. When the other two certificates expired 70 s later, starts and uploads continued.
- **Limit.** Certificates that expire together are several failures at once: nothing is drained, and only established connections work. Nothing warns beforehand.
- **Tests.** `TestServerWithAnExpiredPeerCertificateIsNotReady`, `TestCommonExpiryOfPeerCertificatesDrainsNoServer`, `TestOnlyTheFirstOfThreeOrMoreCertificatesToExpireDrains`.
