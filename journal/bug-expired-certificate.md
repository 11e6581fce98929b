# A server with an expired certificate keeps its shards (open)

- **Found by** an independent test of the fixes to peer connections, by a model. Release 0.3.0 has it too.
- **Symptom.** One running server's certificate expired. Two of six channels could not start on any server, and the status named no problem.
- **Cause.** The probes keep their established connection. The [check after a failed dial](bug-blocked-new-connections.md) sees TCP, and no failed handshake.
- **Not tried.** The server could fail its probes from its expiry on. `init` issues all certificates together, though, and their common expiry must not drain servers whose connections still work.
- **Test.** `TestServerWithAnExpiredPeerCertificateIsNotReady`, an expected failure.
