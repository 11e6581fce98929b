# A restore into a new cluster locked out SRT broadcasters without a word

**Found by** an independent trial of adoption, run by a model.

**Symptom.** The restore succeeded, and every SRT passphrase was refused.

**Cause.** Passphrases derive from `cluster.secret`. A listener needs the passphrase itself, so a backup that kept them would hold secrets.

**Fix.** The restore compares a fingerprint of the secret, says that the passphrases have changed, and that the original's `cluster.secret` keeps them.

**Cost.** A backup allows guesses at a weak cluster secret, as it does at tokens. `init` generates both.

**Test.** `TestRehearsalKeepsTheOriginalsRecordingsAndSendsNoWebhook`.
