# One stalled connection stopped low-latency parts

- **Found by** an independent test of the core, by a model.
- **Symptom.** With the connection for shard calls dropped, no part was listed for 2.3 to 3.7 s, against a hold-back of 3.25 s.
- **Cause.** A silent stream was replaced only after 3 to 4 s.
- **Fix.** A stream with calls gets a ping after 0.25 s of silence. If that has no answer 0.25 s later, while the server accepts a new connection, the calls are repeated on a new one. A shorter timeout alone would close the connections of a busy server.
- **Cost.** At most one more handshake per second to an owner that has answered nothing for 0.5 s.
- **Tests.** `TestOnlyAStalledConnectionIsReplacedEarly`.
