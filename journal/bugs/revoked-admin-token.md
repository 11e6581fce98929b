# A resumed server accepted a revoked admin token

**Found by** an independent test of the admin API, run by a model.

**Symptom.** A token was revoked while one server was paused. On resuming, that server let the token create a new admin token and read the backup, in 5 of 5 rounds.

**Cause.** The token was checked against the mirror as it was. The operation that followed then waited for the current state, and did not check again.

**Fix.** The request's context carries the token. Each linearizable read checks it in the state that it reads, and each write is conditional on the token's record.
Drains and removals make such a read first. `/v1/status` still works from memory, because it must answer without a quorum.

**Cost.** One condition more in each transaction, and one read for a drain. A separate linearizable read before every request would have added a round trip, and left a window before the write.

**Test.** `TestLaggingServerRefusesARevokedAdminToken`.
