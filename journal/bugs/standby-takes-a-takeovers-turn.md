# A standby took the turn that was yielded to a takeover

- **Found by** an independent test of publish sessions, by a model. No release has it.
- **Symptom.** With A live and B a standby, C's takeover listed 5 to 8 s of B between A and C, and then disconnected B.
- **Cause.** A challenger looked only at earlier sessions. Once A had closed, B could claim before C had committed.
- **Fix.** A stream that has not ended waits while a takeover's claim is valid. One that has ended still goes first, so that streams in succession keep their order.
- **Test.** Two scenarios of `TestSessionScenarios`.
