# A backup during an upgrade made members' recordings public

**Found by** an independent test of the fixes of recordings and restores, by a model.

**Symptom.** A signed channel became public while one server still ran release 0.4, and a backup followed. Its recording answered 403 after the upgrade, and 200 after a restore.

**Cause.** Below format version 5 a backup dropped every item's `signed`, so that release 0.4 could restore it. A restore takes that mark from the channel's policy, which was now public.

**Fix.** Such a backup drops only the marks that its channels' policies imply.

**Cost.** Release 0.4 refuses a backup that keeps a mark, as a field that it does not know. It would make that item public.

**Test.** `TestBackupInVersion4MarksOnlyTheSignedItemsOfPublicChannels`.
