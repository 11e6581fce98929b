# `archive.url` cannot be removed

**Found by** an independent test of the storage fixes, by a model, before their release.

**How it showed.** After the setting was removed from a cluster that had never recorded, the status said "Archive failing" for good. By reading, evidence in the spool would never have been purged.

**Cause.** A server without the setting failed its verification whenever a [marker](../archive-marker.md) was recorded, and nothing removes that record.

**Fix.** It passes while the catalog has nothing but evidence in the spool. With any other item it still fails, since a purge would drop the item and leave its files.

**Cost.** A server that lacks the setting by mistake is reported only from the first recording or clip on.

**Test.** `TestArchiveURLCanBeRemovedUnlessAnItemNeedsTheArchive`.
