# `POST /v1/restore` revived a deleted channel and its old key

- **Symptom.** A restore through the API created a channel that had been deleted since the backup. Only the command guarded against that.
- **Cause.** `skip_deleted` defaulted to false, and a tombstone expires after a day.
- **Fix.** It defaults to true. If both the cluster and the backup are older than a tombstone's lifetime, a missing channel is a conflict. A list without `created_at` is an import, and creates its channels.
- **Rejected.** Keeping tombstones for good: deleting channels would no longer free a full store.
- **Tests.** `TestRestoreRevivesNoDeletedChannelByDefault`, `TestRestoreRevivesADeletedChannelOnlyOnRequest`.
