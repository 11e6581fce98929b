# Growing beyond the initial shard count

## Problem

`shard_count` was fixed at creation, so a cluster created with three servers had at most 64 owners. It must grow to 100 servers.

## Options

| Option | Verdict |
| --- | --- |
| A default of 256 or 512 | Not built. Idle shards are not the cost; busy ones are. Each shard with a record adds two conditions and two puts to a commit. By arithmetic, three servers with 3,000 channels commit about 90 records at a time: in 21 shards each with 64, and in 56 with 256. A takeover reads as many more keys. Existing clusters would gain nothing. |
| Double all shards in one transaction | Not built. Every channel would wait at once, and the snapshots exceed a transaction. |
| **Linear hashing: the shards split one at a time, in the order of their indexes** | The mapping follows from the number of owner keys, so routing needs no new state. A cluster of up to 16 servers pays nothing. |

## How it stays safe

- The number of splits is in the shard's head, which every claim reads. A loaded shard refuses channels that are not its own, so a lagging directory costs only a retry.
- A split has an epoch of its own, in which the new log is written. The transaction that creates the new shard ends that epoch, so no delayed write can follow it.
- The parent's log is not rewritten. A successor replays it, and drops the channels that have left.
- The new shard continues its parent's positions and floor, so event IDs stay unique and no listed object expires.
- The status and the object store see the count at the end of the round, so "ID modulo count" stays true for their readers.

`TestFaultAtEveryStepOfASplit` loses, repeats and delays each call of a split. `TestShardsSplitUnderLoadWhenAServerIsAdded` runs whole servers under the checker. Shards never merge.

## Other work that grew with the cluster

| Before | Now |
| --- | --- |
| Every server listed every head every 2 s: 25,600 keys/s for 100 servers and 512 shards. | The controller does, and commits one summary. A server lists the heads itself if that is 10 s old. |
| The confirmations of a server's epochs were 1 ms per server apart, so a playlist read could wait 100 ms. | They are 10 ms apart at any size. That is at most 100 reads/s per server, so etcd's cost per server stays constant. Confirming by commits would wait up to `commit_interval`, and was not built. |
