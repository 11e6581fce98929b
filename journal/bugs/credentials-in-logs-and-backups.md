# Tokens in nginx's error log, and a webhook's credential in backups

- **Showed:** in a review. Each failed attempt at an origin logged the viewer's URL with its token. A backup had an overridden `webhook.url` with its password or query.
- **Cause:** nginx's error log has no format. Backups hold the overrides as they are.
- **Fix:** the edge logs only critical errors, and its access log names the origins and their statuses. The API refuses a `webhook.url` with a user or a query; omitting it from backups would have lost the webhook silently in a restore.
- **Test:** `TestFailedRequestLeavesNoTokenInTheErrorLog`, `TestSettingsApplyWithoutARestartAndOutlastOne`.
