# Channels that once broadcast loaded the servers

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** With 120,000 such channels and none live, admission counted up to 0.43 of each core for good, and a pause delayed sources by 4.3 to 4.8 s. With 60,000 on one server, three shards never truncated their logs.
- **Cause.** Only a deletion removed a channel from its shard. Every commit, sweep, snapshot and takeover visited it, and a commit's one snapshot part went to the first shard that asked.

**Fix.** A channel that lists nothing and has no unfinished recording leaves the commits. Once its history has expired too, after `retention`, it is evicted: one transaction removes it from the log, and stores its state under `v1/offline/ID`.
A publisher's or admin's request reads that key, and the channel's next record brings the state back into the log. A read that is older than the shard's last eviction is repeated. The channel's deletion removes the key. Shards take turns at snapshot parts.

| Option | Finding |
| --- | --- |
| A second map, in the same log | By calculation, the snapshots of 300,000 channels would still be over 100 MB in every 400 commits. |
| A key per channel, listed at a takeover | A takeover would still grow with all channels that ever broadcast. |
| Forget the channel | Sequence numbers would restart, and a delayed segment could reopen a closed broadcast. |
| **A key per channel, read on demand** | Chosen. |

Three servers of one core had 120,000 short broadcasts in four minutes. The load program and other tests shared those cores. One run each:

| Code | Admission's CPU usage 36 s after the last broadcast | 130 s after it | Slowest source through a pause of 2 s |
| --- | --- | --- | --- |
| 0.4.0, as reported | 0.33 to 0.43 | The same | 4.3 to 4.8 s |
| Eviction | 0.25 to 0.37 | 0.10 to 0.12 | 1.8 s |
| Also no visits by commits before it | 0.17 to 0.26 | 0.09 to 0.10 | 2.8 s |

Without a broadcast, the same channels cost 0.07. At 36 s, the profile has mostly garbage collection, and etcd's checkpoint and compaction after the burst. The finder's limit for that instant is a mean of 0.178, which these runs miss.
An independent rerun on b0751df0, with the channel index and idle cores, had 0.187, so it still misses. Its slowest source took 2.0 s. It also compared 5,759 answers with those of a cluster that evicts nothing, through crashes, splits and an upgrade, and traced no difference to an eviction. `last_disconnect` differed about 45 times in both directions, which is untraced.

- **Cost.** A start on a channel that is not in the log takes up to three more reads of etcd. A ban of an ended channel is noticed within 1 s instead of 0.25 s. The key needs format version 5. If a deletion races with an eviction, an unused key can remain.
- **Tests.** `TestIdleServersVisitNoChannelWhoseBroadcastHasEnded`, the others in `internal/shard/eviction_test.go`, `TestShardsTakeTurnsAtSnapshotParts` and `TestDeletionRemovesTheStateOfAnOfflineChannel`. Each failed with its part of the fix removed.
