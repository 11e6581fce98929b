# Restores revealed banned clips and deleted recordings

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A backup just after a ban listed the clip as not withdrawn. A newer backup did not withdraw a clip that an older one had restored. An older backup brought back a deleted recording.

**Cause.** The backup read marks that a poll set later, a restore never changed an existing item, and a backup omitted deleted items.

**Fix.** A backup applies every ban that precedes it, and lists deleted items until their purge. A restore merges: what either side has hidden is hidden. It applies a deletion only to inherited items, so a rehearsal's backup deletes nothing in the original. Earlier backups list no deletions, so an item that a newer restored backup lacks needs `--revive`.

**Cost.** Restoring an older backup after a newer one skips recordings, with a warning. A deletion after the newest backup is lost with the metadata, as any change is. If a banned channel's shard has failed, the backup names the channel and marks each item that a ban may cover with `ban_unverified`. A restore skips those, and their files stay, until a later backup has them or the operator removes the mark. Failing the backup would prevent the remedy for that shard, and restoring them as withdrawn could not be undone.

**Test.** `TestRestoresInAnyOrderRevealNothing`, `TestBackupJustAfterABanHidesTheBannedClip`, `TestBackupBesideAFailedShardRevealsNoBannedClip`.
