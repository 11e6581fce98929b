# An upgrade took an empty directory as the archive

**Found by** an independent test of the fixes of recordings, by a model.

**Symptom.** Release 0.4.0 had spooled nine recordings while its directory was absent. The first start of the new release put the marker and the spool's only copies beneath the mount point, and later refused the real archive.

**Cause.** The sample took the nine newest items, and then skipped those in the spool. With none left, the cluster seemed to have archived nothing.

**Fix.** The sample has the nine newest items that are not in the spool.

**Cost.** One query of the spool per skipped item, while the marker is absent.

**Test.** `TestSpooledItemsDoNotMakeAnUnmountedDirectoryTheArchive`.
