# An upgrade took an empty directory as the archive if no item was ready

**Found by** an independent test of the fixes of recordings and restores, by a model.

**Symptom.** Release 0.4.0 had archived the start of a cluster's first recording. The next release started without the mount, wrote its marker and the rest beneath the mount point, and then refused the real archive.

**Cause.** Only the pages of ready items decided whether a location without the [marker](../archive-marker.md) is the archive. That recording had none, and its later one went to the spool.

**Fix.** If those say nothing, and the cluster has no marker yet, the first sources of the recordings that release 0.4 began decide.

**Cost.** In such a cluster, a recording that has no file yet delays the marker until its first file is in the spool. One that never gets that file needs the marker by hand, as the status says.

**Test.** `TestUnfinishedRecordingOfAnEarlierReleaseIdentifiesTheArchive`, `TestRecordingThatWaitsForTheFirstMarkerDoesNotPreventIt`.
