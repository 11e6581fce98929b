# FFmpeg over HTTPS through HAProxy lost the end of its broadcast

**Found by** an independent test of clients and connectors, by a model.

**Symptom.** FFmpeg exited with 0, and 9 to 63 of 360 frames and the clean end were missing.

**Cause.** With TLS 1.3, OpenSSL sends session tickets after the handshake. FFmpeg never reads them, so its close resets the connection and discards its unsent data.

**Fix.** The public HTTPS port offers TLS 1.2. `no-tls-tickets` with `tune.ssl.cachesize 0` did not stop the tickets. RTMPS clients read, and the viewers' port has no publishers.

**Cost.** A client that requires TLS 1.3 cannot use that port, and a handshake takes one more round trip.

**Test.** `TestBalancerSendsAPublisherNothingAfterTheHandshake`.
