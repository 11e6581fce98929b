# The archive's marker

**Problem.** An unmounted directory, a misspelled prefix and a missing `archive.url` all look like an empty archive. A server then wrote beneath the mount point, denied files with 404, and dropped items whose files it had not purged. Nothing here was measured; the options differ in what they get wrong.

| Option | Why not |
| --- | --- |
| Require a subdirectory of the mount point, or compare device numbers | It covers no prefix, and breaks existing URLs. |
| One marker with the archive's ID as its content | Two first servers race for it, and conditional PUTs are not universal. A new cluster must adopt an ID anyway. |
| A marker named by `cluster_id` | It cannot tell a first start from an unmounted directory. |
| **A marker with a random name for each cluster, recorded in etcd** | Chosen. The commit decides the race, and a restored copy adds its own marker. The losers' markers remain as litter. |

**Without the marker,** a server creates it in three cases:

- No marker is recorded, and most of the nine newest ready items that are not in the spool have their first page in the bucket. That recognizes an archive of 0.4.0. A recorded marker [is never created again](bugs/moved-marker-is-created-again.md). One page would not do: 0.4.0 may have left some beneath the mount point.
- No marker is recorded, and none of those items lacks its page.
- The catalog is empty, and the process has just started with another `archive.url` than the recorded one. Only a process that has never found a marker may do that, so two URLs do not alternate during a rolling restart. A first item [prevents or notices it](bugs/first-recording-in-replaced-archive.md).

Status 403 [counts as an absence](bugs/denied-absent-key-stops-archive.md) here. Otherwise the server spools, and the status names the file, which an operator may create to accept the location.

**When.** A directory is checked before and after each write, and after each deletion. S3 cannot be unmounted, so it is checked every 10 s, and before a 404, a purge or a restore. Its marker is rewritten every 12 hours, against rules that expire old objects.

**Limit.** A new cluster takes whatever the first server finds. If that one is unmounted, the others report the archive as failing at once.
