# Nothing expires after a restart

**Found by** an independent test of storage, by a model.

**How it showed.** Five servers used 60% of their disks, and all were restarted. After 88 s every disk was full, and uploads waited for up to 30 s. A rolling restart also took disks to 100%.

**Cause.** Deletion needs the revision of `retention` ago and the floors of 45 s ago, and both were only in memory. A server copied the first from a running peer, if there was one, and always waited for the second.

**Fix.** The controller stores checkpoints of (age, revision, lowest floor) in etcd every 2 s, about 1 KB, and each server loads them at its start. Ages are lower bounds at any later time, so a delayed write or a wrong wall clock cannot delete early.
A file on each server was the alternative. It would be wrong after a recovery that repeats revisions, whereas etcd's key goes back together with them.

With the fix, the restart of all five left the disks at 70 to 90%. A rolling restart with drains, all within a minute, delayed no upload, but still filled disks of ten files for about a minute:
each object then has a third copy, and at that size a file of repairs spans most of the retention. Larger disks were not run.

**Cost.** One small commit every 2 s, and a new key, which needs format version 3. Downtime does not count toward an object's age. For its first 45 s a server uses the lowest floor for all shards.

**Test.** `TestExpiryContinuesAfterARestartOfAllServers`.
