# A restore confused channels of one name, and lost track of a rotated one

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With `--on-conflict overwrite`, a deleted channel's key and tokens opened the channel of the name's next owner. After a key rotation, a repeated restore skipped the channel's recordings.

**Cause.** Settings were matched by name, and recordings by the key's hash.

**Fix.** A channel has an origin, its first ID, which backups carry and restores keep. Recordings follow it. Another channel of the name is overwritten only with `--revive`, and never if it replaced a deleted one. For an earlier backup, the key's hash and a signed channel's IDs stand in; a public channel whose name was reused over a day after its deletion then looks like one with a rotated key, so from such a backup that is over a day old, both need `--revive`.

**Cost.** 17 bytes and the name for each channel in a backup. Such an overwrite gets 409.

**Test.** `TestRestoreKnowsAChannelByItsOrigin`, `TestBackupWithoutOriginsOpensNoLaterChannelOfTheName`.
