# A step of one server's wall clock stopped channels

- **Found by** an independent test of clocks and environments, by a model. Release 0.3.0 has it too.
- **Symptom.** With TLS, a running server's clock stepped out of the certificates' validity. Two or three of five channels could not start on any server, while all passed `/readyz`.
- **Cause.** Its established connections, those of the probes included, kept working, and it refused every new one.
- **Fix.** `pki/clock.go`. While the wall clock is outside the validity of its own certificate, a server verifies its peers at the last valid time plus the monotonic time since. A real expiry still counts.
- **Second find,** by an independent review, by a model: a step that stays inside the own certificate's validity but leaves a peer's, such as two days back after that peer's renewal. That is one machine's failure.
  The clock now also ignores a step that would invalidate the latest verified certificate of any peer. `TestClockStepWithinTheOwnValidityKeepsAKnownPeerValid` shows it with real handshakes; it was not run on whole servers.
- **Limits.** etcd's own dials use the wall clock, and etcd has no option for another. If another member restarts before the clock is corrected, it can fail `/readyz`; the service continued in both such runs.
  Two machines are then at fault together, which is outside the guarantees. So is a peer's restart with a certificate that a wrong clock does not accept yet.
  A step that every certificate allows is followed, so one forward brings their expiry nearer for that server.
- **Test.** `TestClockStepDoesNotEndTheValidityButTimeDoes`. It covers the clock alone; the finder's script showed the bug and the fix on real processes.
- **Open.** A clock that was behind, and is corrected past a known peer's expiry, looks like a wrong step forward. The server ignores the correction, and accepts that certificate until it restarts or its former clock gets there.
  Only the neighbors' clocks could tell the two apart. `TestCorrectedClockRefusesAnExpiredPeerCertificate` is expected to fail.
