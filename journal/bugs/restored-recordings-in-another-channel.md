# A restore gave recordings to another broadcaster's channel

- **Showed:** in a review. With `on_conflict=skip`, a channel that only shared a name with the backup's got its recordings, also those of a signed channel if it was public.
- **Cause:** recordings were bound by the channel's name alone.
- **Fix:** like read tokens, they need the backup's stream key.
- **Test:** `TestBackupRestoresRecordingsIntoAnotherCluster`.
