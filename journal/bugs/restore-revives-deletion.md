# A restore revived a channel that was deleted while it ran

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** A channel deleted 0.5 to 3 s into `restore`, without `--revive`, existed again with its old key, in 6 of 6 attempts.

**Cause.** Only the client checked for missing channels, before it sent the backup. The server replaced any tombstone.

**Fix.** Without `--revive` the client passes `skip_deleted=true`, and the server skips a tombstone in the transaction that would replace it. The deletion
overlaps the restore, so ordering it afterwards is a correct result, and the restore need not fail halfway. The client's check stays for deletions older than a tombstone's day.

**Cost.** None. The API's default is unchanged, so the fix needs both the new client and the new server.

**Test.** `TestRestoreSkipsAChannelThatIsDeletedAfterItsCheck`.
