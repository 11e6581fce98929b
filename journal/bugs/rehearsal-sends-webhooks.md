# A rehearsed restore posted events to the production receiver

**Found by** an independent trial of adoption, run by a model.

**Symptom.** A copy of the cluster got `webhook.url` from the backup, and reported its own broadcasts to the site under the production channels' names.

**Cause.** A restore could not tell another cluster from the emptied original.

**Fix.** A backup has a fingerprint of the cluster secret. If that differs, `webhook.url` is restored only with `--replace-original`, and the result says so. For an earlier backup, the sign is that it lacks the caller's token. A copy with the original's secrets still looks like the original, whose webhooks must resume by themselves.

**Cost.** A move to a cluster with new secrets needs the flag. That is a break, but without it the site gets false events, and nothing else tells a move from a rehearsal.

**Test.** `TestRehearsalKeepsTheOriginalsRecordingsAndSendsNoWebhook`. `TestRehearsalWithTheOriginalsSecretsSendsNoWebhook` is an expected failure.
