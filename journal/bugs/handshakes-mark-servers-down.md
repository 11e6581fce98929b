# A burst of TLS handshakes made HAProxy mark every server down

- **Found by** an independent test of clients and connectors, by a model.
- **Symptom.** On three CPUs, 2,000 viewers who fetched each segment at its listing, or the 400 workers of a crashed server, left HAProxy without a server. Other channels and uploads got 503.
- **Cause.** A check's handshake must end within `inter`, 300 ms, and waited behind those of the burst, in HAProxy and in the servers.
- **Fix.** `listen.http` answers the two probes without TLS, and HAProxy checks so. It accepts the 400 of an earlier server.
- **Second cause.** With that alone, no server was down, but downloads fell to 120 per second and took 30 s: five of six handshakes missed `timeout connect` and were repeated. The backends with HTTP/1.1 now keep idle connections for 60 s, and use TLS 1.2, whose resumption needs no key exchange. A `timeout connect` of 5 s worked too, but would delay parts at a paused server.
- **What remains.** After the crash, no upload fails and sources take at most 1.2 s, but 4% of the renditions are missed, with 5 gaps in the lowest (10% and 16 without the second fix; one run each). Some workers' fetches take 4 to 5 s, which was not traced. Without HAProxy there is no gap.
- **Cost.** A check no longer notices a server's bad certificate, so each request there needs a retry. Resumed connections to the servers have no forward secrecy while the ticket's key lasts. A much larger burst of new connections can still exceed the timeout; that was not measured. It also [delayed the detection of a paused server](paused-server-stays-up.md), which is fixed.
- **Tests.** `TestBalancerChecksServersWithoutAHandshakeAndForwardsWithTLS`, `TestOnlyProbesAreAnsweredInPlaintextBesideTLS`. The second cause has none, since it needs real CPU contention.
