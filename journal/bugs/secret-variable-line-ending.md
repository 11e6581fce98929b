# A secret in a variable could not have a line ending

- **Found by** an independent test of workers, by a model.
- **Symptom.** With the content of `join.token` in `SPARECAST_JOIN_TOKEN`, a worker retried for ever with `invalid header field value for "Authorization"`. `push` retried too with `SPARECAST_STREAM_KEY`, and commands failed with `SPARECAST_ADMIN_TOKEN`.
- **Cause.** Only secrets from files were trimmed and validated.
- **Fix.** `config.ReadSecretVariable` trims all three in the same way. It refuses a value that no secret can have, and names the variable.
- **Cost.** None.
- **Test.** `TestSecretVariablesAreTrimmedAndValidated`.
