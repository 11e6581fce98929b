# An unmounted archive takes recordings

**Found by** an independent test of recordings and an independent check against specifications, by models, in 0.4.0.

**How it showed.** A server without the mount wrote beneath the mount point. The recordings were ready, and their segments answered 404.

**Cause.** An empty directory passed for the archive.

**Fix.** A server writes, purges and denies files only where it finds the [cluster's marker](../archive-marker.md). The systemd unit starts after `remote-fs.target`.

**Cost.** Two `stat` calls per file in a directory, and one HEAD request per server every 10 s. A new, empty location for a cluster with recordings needs the marker.

**Test.** `TestUnmountedArchiveTakesNoFileAndDeniesNone`, `TestArchiveWithoutAMarkerIsRecognizedByItsFiles`, `TestArchiveURLChangesOnlyWithoutItemsOrWithTheMarker`, `TestUnmountDuringAPurgeKeepsTheItem`.
