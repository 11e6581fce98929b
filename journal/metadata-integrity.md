# Keeping damaged metadata from being served or copied

## The problem

One flipped bit in the leader's database file changed published entries, or made a channel vanish. Every member that
restarted then copied that file and deleted its own. etcd checksums its log, but not its database, and reads the database in four
places: to answer, to evaluate a condition, to build its index, and to fill a joining member.

## Options

All but the last were rejected by reading etcd 3.7.4, not by experiment.

| Option | Finding |
| --- | --- |
| A checksum inside each value | It cannot cover the modification revision, which is unknown when the value is written. A condition reads that revision from the file, so a damaged member applies a transaction differently, and then holds wrong values with right checksums. It also misses lost keys and the list of members. |
| Compare hashes between members | It is free, since each compaction hashes all keys. It detects damage 5 to 10 s after it may have been served, and decides nothing with two members. Kept as a second line, for memory errors and for damage that an earlier release has spread. |
| Wrap the backend and verify each record | `KV().Restore` accepts a wrapper, but etcd installs an unwrapped backend after each snapshot, and the only hook there is a log message. Members, the applied index and the snapshot itself bypass it. |
| Replace etcd's server by its Raft library | The cleanest result, but a rolling upgrade needs etcd's wire protocol. |
| **Run on a database in memory** | Chosen. A member never resumed from its own file anyway, except to lead a recovery. |

The database is a `memfd`, which etcd opens through a symbolic link that exists for some milliseconds. The route that receives a snapshot is replaced,
or etcd would switch to a file. The disk holds the log and a checkpoint with a checksum. No value's format changed, so this protects a server from its own upgrade on.

A recovery now copies its log into a new directory. That removed the repair of torn logs and the copy around a failed instance's file locks.

## What it costs

A throwaway test ran three members in one process on a VM with 4 vCPUs: 120,000 keys, a database of 280 MB, and 260 commits/s of 12 puts for 70 s.
The releases alternated on each of three VMs. Ranges are over the runs; the median commit latency (3 to 17 ms) depended mostly on the VM.

| | Runs | Commit p99 | Cores | Rejoin | Restart of all |
| --- | --- | --- | --- | --- | --- |
| Release 0.2.3 | 3 | 38-48 ms | 1.17-1.27 | 1.3-1.4 s | 4.2-5.1 s |
| Checkpoints at 4 MB/s | 2 | 40-53 ms | 1.22-1.25 | 2.7-2.8 s | 12.9-14.4 s |
| **Checkpoints at 16 MB/s** | 2 | 61-70 ms | 1.40-1.51 | 2.0-2.8 s | 4.9-6.0 s |

The lower rate left 70 s of log to replay, which nearly used up the 15 s allowed for a restart. The higher one costs 15 to 25 ms at the 99th percentile at this size.
Up to 64 MB, about 5,000 live channels, both write every 15 s. The database's memory can no longer be reclaimed.

## What went wrong

- The log's checksum covers a record's data, not its type. A state that is read as an entry has a vote for its term, and would have made the damaged log the newest.
  The log is therefore read with its own checks. A test flips every bit of a log, and requires an error or a prefix.
- In the first layout, release 0.2.3 could open a checkpoint as its database and modify it, or append to a log that it could not start. After a rollback of all servers,
  no copy might have been valid. Found by reading. The log moved one directory down, where that release reports it as unreadable and leaves it alone.
- Three of the four scripts that reproduced the fault now flip nothing, because they run before the first checkpoint that has their record. With their wait raised from 9 to 20 s, they flip 2 to 16 copies, and pass.
- etcd's quota stops all writes, including heartbeats and deletions, and counts the file's size, which never shrinks. Disarming its alarm would only raise it again.
  The quota is off. The registry refuses new channels while the used size is above the limit.

## Random damage

`TestRandomDamage` passed 216 of 216 seeds: 827 restarts, drains and crashes, and 3,963 damaged files (object logs, write-ahead logs, checkpoints, snapshot files and saved tokens).
Release 0.2.3 failed 1 of 6 seeds, with a panic in its database. So the test is a weak detector of the original fault, which needs a hit in a live record; the tests in package `etcd` aim at those.

An earlier series of 203 had 95 failures, all of the test itself: with ten clusters on 4 vCPUs, its three rounds outlasted the load. The other 108 passed.
A case now begins rounds only while 25 s of load remain, and six clusters share such a machine.
Of 60 more seeds at the lowest priority on a host with a load average above 100, 4 ended early because a server refused a request (503 without a quorum, or 409 for a drain). None of the other 56 had a loss or a wrong answer.

## The rules as built

etcd's database has no checksums, so a member runs on a copy in memory. It answers, and fills other members, only from that copy.
Its disk holds a write-ahead log and a checkpoint of the database, both with checksums, which a recovery verifies before it uses them.

Every 15 s, or less often to stay below 16 MB/s, a member reads both files back and writes a new checkpoint. If damage remains, it rejoins once a majority is intact without it.
It deletes its previous data only after it has caught up and verified the new files. Members also compare a hash of their databases every 5 s, and one that differs from a majority rejoins.
`SparecastMetadataDamaged` reports each case.

A shard that cannot be loaded, or whose commit is refused, stops only its own channels. `sparecast status` gives the reason, and its owner retries every second.
