# A restored copy purged the original cluster's recordings

**Found by** an independent test of the operator's tools and one against specifications, each, run by a model.

**Symptom.** The original kept recordings for ever by its configuration file. Its backup was restored into a new cluster with the same `archive.url`, whose default of 30 days deleted the files within 60 s. A deletion in the copy would have done so after a day.

**Cause.** Files have no owner, a backup had only the overridden settings, and the purge applied the controller's value to every item.

**Fix.** A backup carries the retention in effect. No item that a restore added is purged until 24 hours after `restore --replace-original` ([design](../purge-delays.md)).

**Cost.** After a real loss the operator must run that command, or the archive keeps the restored files. The restore and the status say so.

**Test.** `TestRestoredCopyPurgesInheritedFilesOnlyAfterTheConfirmation`, `TestRehearsalKeepsTheOriginalsRecordingsAndSendsNoWebhook`.
