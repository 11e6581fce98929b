# An unreachable archive kept a restore from adding any channel

**Found by** an independent test of the fixes of restores, run by a model.

**Symptom.** After the procedure "No disk", with the bucket unreachable, every restore failed with "nothing was restored". Release 0.4.0 had restored the channels.

**Cause.** The [check for a misspelled archive](restore-skips-all-recordings.md) treated a failed read like missing files.

**Fix.** Only missing files stop a restore before its first change. After a failed read it restores channels, tokens and usage, hides the existing items that the backup has hidden, and then fails. A repetition adds the recordings.

**Cost.** None.

**Test.** `TestChannelsAreRestoredWhileTheArchiveIsUnreachable`, `TestRestoreHidesItemsWhileTheArchiveIsUnreachable`.
