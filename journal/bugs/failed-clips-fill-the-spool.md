# Failed clips filled the spool

**Found by** an independent check of recorded histories, by a model.

**Symptom.** During an outage of the archive, a client retried a clip whose start was unreadable. 22 attempts filled every spool, no clip was listed, and a live recording lost 24 s.

**Cause.** A clip stores each file as soon as it has read it. The files of an incomplete item stayed for 24 hours, in the quota of recordings.
The same held for a disconnected client, a crashed server, and the chunks of an MP4 file of evidence that was repeated or did not fit.

**Fix.** The writer of a failed clip deletes its item, unless that is ready. A deleted clip never becomes ready, so every server drops its copies at the next sweep, within a second.
A writer rewrites its item every 5 s, and a server with copies deletes a clip that has not changed for 20 s. The catalog decides between that and the completion, so the timing can only fail a request.
Ready evidence drops the MP4 files that it does not name.

Purging the item at once was rejected: a late upload or copy would then belong to no item, and stay for good. So the item, and its files in the bucket, still stay for 24 hours.

**Cost.** A write to etcd for each failed clip, and every 5 s for a slow one. A clip whose server cannot reach etcd for 15 s may get 503. Below format version 5, a crashed server's clip keeps its files for 5 minutes.
Clips in progress and ready ones still share the spool with recordings.

**Tests.** `TestFailedClipLeavesNoFileInTheSpool`, `TestClipOfADisconnectedClientLeavesNoFileInTheSpool`, `TestClipOfACrashedServerLeavesNoFileInTheSpool`, `TestSlowClipKeepsItsFilesInTheSpool`, `TestSpoolDropsOnlyTheFilesOfFailedAttempts`, `TestAbortLeavesAReadyClip`.
