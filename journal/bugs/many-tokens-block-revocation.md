# With about 85,000 tokens, none could be revoked

- **Found by** an independent test of fault histories, by a model. Release 0.3.0 has it too.
- **Symptom.** After one short-lived join token for each of 85,000 CI jobs, every revocation got 503.
- **Cause.** A revocation was conditional on every token, and tokens are never deleted. The commit exceeded 16 MiB.
- **Fix.** It is conditional only on its token, its caller and one other permanent admin token.
- **Test.** `TestRevocationHasNoConditionForEveryToken`.
