# A restore during an upgrade purged the original's recordings

**Found by** an independent test of the fixes of restores, run by a model.

**Symptom.** A rehearsal's cluster had one upgraded server. It answered that no restored recording is purged, and within a minute the original's recording was gone. In such a cluster, restored evidence also lost its MP4 file for good.

**Cause.** A controller of release 0.4.0 ignores the [state of purges](../purge-delays.md). Format version 4 also drops the field that names the MP4 file.

**Fix.** Below format version 5, a restore adds or deletes no inherited item. It restores the channels and gets 409. A backup of the cluster's own items still passes.

**Cost.** The recordings need a repeated restore after the upgrade. That is a break, but nothing else stops an earlier controller. A restore that a server of release 0.4.0 handles still behaves as in that release.

**Test.** `TestRestoreInheritsNothingWhileAnEarlierReleaseMayPurge`.
