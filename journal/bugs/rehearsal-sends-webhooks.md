# A rehearsed restore posted events to the production receiver

**Found by** an independent trial of adoption, run by a model.

**Symptom.** A copy of the cluster got `webhook.url` from the backup, and reported its own broadcasts to the site under the production channels' names.

**Cause.** A restore could not tell another cluster from the emptied original.

**Fix.** A cluster without a `webhook.url`, or with other secrets than the backup's, gets it only with `--replace-original`. The result and the status say so.
At first only the secrets decided, so that the emptied original resumed by itself. But a rehearsal needs the original's secrets for its SRT passphrases, and then sends the same requests.
The servers' addresses cannot decide either: an isolated copy may have the same ones, and a replacement others.

**Cost.** Every replacement needs the flag, and sends no events until then. That is a break, but its recordings need the flag too.

**Tests.** `TestRehearsalKeepsTheOriginalsRecordingsAndSendsNoWebhook`, `TestRehearsalWithTheOriginalsSecretsSendsNoWebhook`.
