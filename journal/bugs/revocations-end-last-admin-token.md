# `POST /v1/revocations` revoked the last admin token

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** It answered 204, and every later request got 401.

**Cause.** Only `DELETE /v1/tokens/ID` had the guard.

**Fix.** A list that leaves no admin token without expiry gets 409 and changes nothing. A seed and the servers' files are exempt, because they must end a stale token.

**Cost.** None.

**Test.** `TestRevocationsLeaveAnAdminTokenWithoutExpiry`.
