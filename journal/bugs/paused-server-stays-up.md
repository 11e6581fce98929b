# HAProxy sent requests to a paused server for 2.6 s

- **Found by** an independent test of the fix for [bursts of handshakes](handshakes-mark-servers-down.md), by a model.
- **Symptom.** With TLS, a paused server was marked down after 2.4 to 2.8 s, instead of 1.0 to 1.15 s before that fix. Without TLS the test below measured 2.6 s.
- **Cause.** A paused server's kernel accepts connections. A TLS check had failed in its handshake, after `inter`. A plaintext one waits for `timeout check`, which was 1 s, twice.
- **Fix.** `timeout check 400ms`, and `fastinter 20ms` before the second check. Three pauses were detected after 0.88 to 1.10 s.
  On two CPUs, neither 2,000 viewers' bursts nor a late part with 1,500 viewers marked a server down (one run each).
- **Not chosen.** One check of 750 ms would tolerate slower answers, but a single lost SYN would mark a server down. That was not measured.
- **Cost.** A server that takes over 400 ms for two successive checks is marked down until it answers two in time. One that fails `/readyz` is marked down 280 ms sooner.
- **Test.** `TestBalancerMarksAPausedServerDownInAboutASecond`.
