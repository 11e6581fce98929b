# A step of one server's wall clock stopped channels

- **Found by** an independent test of clocks and environments, by a model. Release 0.3.0 has it too.
- **Symptom.** With TLS, a running server's clock stepped out of the certificates' validity. Two or three of five channels could not start on any server, while all passed `/readyz`.
- **Cause.** Its established connections, those of the probes included, kept working, and it refused every new one.
- **Fix.** `pki/clock.go`. While the wall clock is outside the validity of its own certificate, a server verifies its peers at the last valid time plus the monotonic time since. A real expiry still counts.
- **Limit.** etcd's own dials use the wall clock. If another member restarts before the clock is corrected, it can fail `/readyz`; the service continued in both such runs.
- **Test.** `TestClockStepDoesNotEndTheValidityButTimeDoes`. It covers the clock alone; the finder's script showed the bug and the fix on real processes.
