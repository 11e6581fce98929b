# `restore --replace-original` restored no `webhook.url`

- **Found by** an independent test of the operator's tools, by a model.
- **Symptom.** After the manual's two commands, a cluster with other secrets had no `webhook.url`, and the second said nothing. Repeating it with the file got 409.
- **Cause.** The first command dropped the URL, and the second has no file. By then the cluster was in use, so the empty setting counted as the operator's choice.
- **Fix.** The first command stores the URL as withheld. The confirmation applies it, with or without the file, unless the operator has set another. It warns if it cannot. A backup from before the confirmation has the withheld URL, which a further test found missing.
- **Cost.** None.
- **Test.** `TestReplacementGetsTheWithheldWebhookURL`.
