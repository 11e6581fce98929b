# Starting an etcd member whose disk may be old or empty

Figures are from a 32 vCPU AMD EPYC VM shared with other load (load average 10 to 80), on loopback.

## The problem

A server may return with an empty disk or an old copy, and no operator may be needed. A Raft voter
that forgets what it acknowledged can help elect a leader that lacks committed entries.
`TestStaleMajorityWaitsForNewestLog` builds that case. With the selection deliberately changed to
the oldest log, it fails with "counter is 10 after the commit of 35".

With a live quorum the answer is the usual one: remove, add as a learner, promote. The hard part is
the start without a quorum. The first three options were rejected by reading etcd 3.7.4, not by experiment.

| Option | Finding |
| --- | --- |
| `ForceNewCluster` on the newest log | It discards entries above the persisted commit index, which is not synced, so it can drop acknowledged writes. It then serves writes with one voter. It would remove all voters if the member is a learner. |
| Restart only a quorum, with the old identities | Safe if the quorum includes the newest log, but an old disk may hold an identity that was since removed, and a wiped one has none. It needs a second path for those. |
| Join through etcd's "existing cluster" handshake | It takes the member ID from whichever peer answers first, possibly a lagging one. It waits seconds on a paused peer, and fails until the cluster version is decided. |
| **Append configuration entries to the newest log** | Chosen. One path covers the first start, power loss, changed URLs and giving up on members. |

The source marks its whole log as committed, and replaces every other member by a new, empty voter.
An identity is never reused, so no voter has forgotten anything. An empty voter cannot campaign, and
the source cannot commit until a majority has its whole log. A joiner writes its own empty log with
the identity it was given, so there is no handshake. The server's ID is the high half of the member
ID, so a log alone tells which identity belongs to which server.

The price is a dependency on etcd's exported WAL package, and a copy of the database at every
restart. From the process start to voting took a median of 229 ms with an almost empty database, and
1.6 and 2.8 s with 220 MB under 2,500 puts/s. Restarting all three at that size took 4.6 s.
One early series of 25 trials of `TestLeaderFailures` had a stall of 1,553 ms, after `SIGKILL`.

In release 0.3.0, a paused or killed leader stopped writes for under 1 s (`go test ./internal/cluster/etcd -v -run TestLeaderFailures -fault-rounds 15`, 4 vCPUs).

## Races

- Reports arrive at different times. The source fetches them twice and compares a random stop ID,
  which proves that all members were stopped at one instant.
- A removal proposed without a quorum would stay in the log, and a recovery would commit it. The
  leader therefore does a linearizable read first, and never goes below two voters.
- A joiner keeps its previous directory until it has caught up, so an interrupted rejoin loses no copy.
- etcd answers 403 to a message for a previous identity at the same URL, and the sender takes that as
  its own removal. The peer handler turns it into 503.

## What failed

- The first start restarted itself eleven times in one run. An empty voter knows no configuration,
  concluded that no quorum could form, and stopped before the first election. Now the question is
  whether any member can be elected.
- Two of eight random schedules (25 rounds each) ended in a permanent stall, both with five members.
  A learner has no election timeout, so it reported its dead leader forever, and never stopped for the
  recovery. Now only a member's claim to lead counts. Six schedules of 30 rounds then passed, including both seeds.
- In 4 of 25 graceful stops the stall was 580 to 730 ms. The successor was chosen from cached reports.
  With fresh reports the maximum of 25 was 48 ms.

## Surviving a disk error

etcd ends the process through its logger. A zap hook instead ends the calling goroutine and tells the
supervisor. That goroutine may hold locks, so `embed.Etcd.Close` could hang with its sockets
open. The package therefore uses `etcdserver` directly and owns the listeners. The test sets
`RLIMIT_FSIZE` to 0 on the leader, then on all members, and checks that no process exits.

## Calls

The local member is called in process. With all members in one process on 4 threads, a read cost 0.31 ms
of CPU through a local follower and 0.58 ms through gRPC to the leader (one run; with 32 threads 1.0
and 1.7 ms). The profile is dominated by the Raft messages of each read, so further savings must come
from sharing reads among requests. Lease reads would avoid those messages, but trust clocks.

## Keeping the database level

A throwaway load test sent 120 commits/s of 21 puts of 300 bytes, plus about six 1 MiB values per
second, with about 70 MB live. Although history was compacted every 5 s, the file kept growing
with etcd's default hash-map free list: 177 MB after 30 s, 263 MB after 3 minutes, 294 MB after 6. The
likely cause is that small allocations split the free runs that large values need. With the array free list
the file stayed at 146 MB from 30 s to the end of a 3.5-minute run. Commit latency overlapped (one run each; p50
per 30 s of 4.7 to 8.9 ms with the map, and 7.4 to 8.6 ms with the array), so the array was chosen. The rejoin
times above were measured with the map.

Two later runs seemed to show growth: 21 to 24 MB in half an hour of churn, and 380 MB after 100 s at 30,000 channels. Both levelled off when repeated in another form.

- **Real servers, 384 channels on 2 shards** (the 192 per shard of the large run), each replaced after 4 minutes on average. The log cycled between 1.1 and 3.4 MB every 40 s.
  The file, which never shrinks, was 5.5 MB after 1 minute, 7.5 MB after 2.5, and 7.7 MB from 5 to 10. Only the status keys grew, by 220 bytes per channel that had ever
  broadcast. Such a channel also stays in its shard's snapshots until it is deleted, and the load tool deletes none.
- **A throwaway replay of those sizes at 30,000 channels** (156 logs, 120,000 other keys, 260 commits/s), on one member with one core and its files in memory. One run each, side by side:

| Compaction every | File after 80 / 120 / 200 / 400 s | Cores, from 240 s |
| --- | --- | --- |
| 5 s | 308 / 370 / 374 / 375 MB | 0.27 |
| 20 s, keeping 5 s | 383 / 442 / 450 / 450 MB | 0.23 |

The longer interval saves 0.04 cores on machines that are dedicated at this size, and adds 75 MB to every rejoin, during which no failure is tolerated. It was not kept.

## Bounding the extra attempts

A call was repeated at every hedge delay until its timeout, so the load on etcd was highest when it could least bear it. Doubling the delay within a call was rejected without a run: after an election,
a server without a member could then send its heartbeat 0.8 s later than the others, and 1 s counts as silence. A budget that successes refill leaves a single failure as it was.
Attempts per call in the steady state, in virtual time (`TestOverloadedGroupGetsFewExtraAttempts`):

| The members | Before | After |
| --- | --- | --- |
| Never answer | 31 | 1 |
| Answer after 2 s | 5 | at most 1.21 |
| Refuse at once | 43 | at most 11, one at a time |

Whether the overloaded cluster of [scaling.md](scaling.md) would now recover was not tested.

## Hedging large commits

Under the race detector on a busy machine, a 2 MiB commit timed out after eight hedged attempts: a
fixed hedge delay adds copies of exactly the requests that are already slow. The size-dependent part of
the delay now doubles with each attempt, and resets when the leader changes, because only then is a
request certainly at risk. The timeout also grows with the size. Commits under 100 kB are unaffected.

## A watch that skipped an event

With the race detector and a load average of 420, watches skipped one event, four times. In etcd's
send loop, events are held back until the watch's creation is confirmed, but progress responses are not,
and the client used progress revisions to filter duplicates. That race was found by reading, and later
reproduced ([specification-review.md](specification-review.md)).
Progress is now requested only after the confirmation, and never filters events.

## The rules for calls, as built

A call goes to the local member, or else to the leader; a watch prefers a follower to the leader. Without an answer in 100 to 500 ms it also goes to the next member, and it fails after about 3 s.
A duplicate can be applied even after the call has returned, so **every write needs a condition that the write itself falsifies**.
Extra attempts have a budget, so an overloaded group gets at most 20% more requests than calls. A watch moves to another member after about 0.5 s without progress.

## The responses to failures, as built

| Failure | Effect |
| --- | --- |
| The leader crashes, pauses or is partitioned | Calls stall for one election. |
| The leader stops gracefully, or its syncs stay above 100 ms | It hands over its role. |
| The leader's server is slow | Another member starts an election. |
| A member is unreachable for 2.5 s, or stops gracefully | It loses its vote until it rejoins, while a majority of the members keeps theirs. |
| A partition heals | Raft streams in TCP's retransmission backoff are reset, and replication resumes in about a second. |
| A member applies nothing for 3 s while a majority is ahead, or returns with an empty, old or damaged disk | It rejoins. |
| A member's disk is full or returns errors | The server continues as a client, but fails `/readyz`. The member retries after 0.5 s, doubling up to 30 s. |
| A member is dead, and others restart | The service resumes within about 5 s if there is [proof](metadata-dead-member.md). |
| The whole cluster restarts, even with one damaged disk | The service resumes once all members are reachable, or four of five. |
