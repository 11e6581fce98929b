# A restore left the clips of deleted and banned recordings public

**Found by** an independent test of the fixes of restores, run by a model.

**Symptom.** A newer backup added a playable clip of a recording that the restored cluster had deleted. It also hid a recording, but not the clips that the cluster had cut from it meanwhile.

**Cause.** Items were merged one by one, and only one side had the clip.

**Fix.** Each request of a restore applies a recording's deletion or withdrawal to all its clips. The cluster's own clips are only withdrawn, so admins can still export them. A backup no longer lists an expired recording as deleted, because its clips outlast it.

**Cost.** One pass over the clips of the request's channels. If a cluster is lost while it purges an expired recording, the remaining files are orphans.

**Test.** `TestRestoreHidesTheClipsOfHiddenRecordings`.
