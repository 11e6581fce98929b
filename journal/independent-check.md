# The independent check

## Problem

`bench` and its checker were written together with the servers, and so can share their assumptions. The audit
(`test/audit`, `make audit`) was written by a model that had written none of the product, from the requirements,
the interface and the manual. It read the servers' code only afterward, to diagnose failures.

## Setup

A 32 vCPU AMD EPYC VM, shared with other load (load average 30 to 110), data on tmpfs, everything on loopback. Three servers
with TLS, mutual TLS and separate tokens, each with `GOMAXPROCS=4`; 12 one-slot worker processes with the synthetic encoder.
Scaled down: 100 channels, segments of 2 to 10 kB, and a ladder of half the width and height.

Four channels send four times the segments at fifty times the size, and are polled 60 times a second. Others send bursts,
take over their own broadcast while the old one keeps sending, end and restart, race two payloads for one index, or are
banned every 15 s or so. An attempt is left running when the next starts, so a paused server wakes up to old requests.
All 500 playlists are followed on all three servers.

Faults hit the etcd leader, the controller or the owner of the most shards: crash, immediate restart, pauses of 1.3 s
and 35 s, a full and both one-way partitions, links with 400 ms of delay, an old disk, two empty disks in turn, a
graceful restart, a crash of all servers with one disk emptied, and the loss of 9 workers, of which 6 wake up 30 s later.
A later fault repeats that loss during a rebalancing, and requires that 10 shards move within 8 s of it.

## Promises and their rules

| Promise | Rule or test |
| --- | --- |
| A saved segment is on two machines | `durable`: all servers are stopped at one instant and one disk is emptied, which leaves no cache and no time for repair. Then every segment of the last 112 s is read. |
| It is listed, in order, once, within 8 s | `saved`, `order`, `content`, `source-late` (counted from the start of the first attempt) |
| Retries are idempotent; 409 and 410 have their documented causes | `idempotency`, `refusal` |
| Playlists are append-only on every server, in both views | `append-only`, `monotonic` (against every response that ended before the request began), `window`, `alignment`, `format` |
| Published bytes never change, and belong to their entry | `immutable`, `content` (the result's header names its source's hash and its width) |
| A rendition is listed or a gap within 8 s; a gap has the right fallback | `rendition-late` (16 s through a server failure, but not a graceful restart), `fallback` |
| No playlist stands still for over 8 s | `freeze`, unless a server fails; a graceful restart is no failure |
| A graceful restart or a drain leaves no gap in the lowest rendition | `restart-gap` |
| A server's failure leaves no gap in the lowest rendition of the other servers' channels | `failure-gap`, with the owners of the shards sampled every 200 ms |
| Shed order, in a segment and across channels | `shed-order` |
| An entry is listed for 24 s | `window-early`, with 0.5 s of tolerance, unless a server fails or the channel has had an end or a ban |
| The playlists of Chromium's native player show the same log, only grow, end together, and withhold no more than documented | `native-…` (its headers, on every channel and server), `TestAPINativePlayer` |
| `GET /v1/ingest/{channel}` gives the newest segment's end on every server, and only for the stream key | `TestAPITimeline` (against ffprobe, through pauses) |
| A ban works everywhere within 2 s | `ban`, `TestSecurityIsolatedServerHonoursBans` |
| A stream loses no frame when another server fails | `TestAPIStreamsSurviveFailuresOfOtherServers` (FFmpeg over RTMPS, SRT and HTTPS) |
| A delayed request revives no broadcast; a lost quorum gives clear errors | `TestAPIReplaced…`, `TestAPI…Abandoned…`, `TestAPIWithoutQuorum` |
| Status codes, error bodies, cache and CORS headers; new credentials work at once | the other `TestAPI…` |
| Size, time, rate and connection limits | `TestLimits…` |
| Each credential has one role; no secret is in a log, metric, response or argument; peer and etcd ports need a certificate; plaintext needs a flag | `TestSecurity…` |

The checker can fail: `TestCheckerFindsEachViolation` has a faulty history for each rule. A server that was changed to
confirm the second copy without sending it gave 1,687 violations of `durable` in a run of 38 s.

## Findings

No run showed a lost segment, a changed entry, an older playlist or a source later than 8 s.

| Finding | Cause | Change |
| --- | --- | --- |
| A listed segment got 404 for an instant after a restart (3 reads). | The first heartbeat committed before the watch delivered the servers. The view had a quorum and no server, so "everyone denies it" held. | A view has a quorum only once it has this process's record. |
| A banned channel was served up to 4.6 s after the ban (26 reads). | A server that is cut off, or has just woken up, trusted its mirror of the registry. | The mirror is confirmed every 400 ms, and a lookup waits if that is over 2 s ago. |
| A live broadcast was replaced by one that its publisher had given up (2 runs of 2). | Its first segment had waited in a paused server's socket, and got a fresh revision after the pause. The previous fix made that more likely. | No broadcast starts for 2 s after an outage. That failed once more, probably because the pause began during the admission call to the owner (8 attempts did not reproduce it), so the check now follows that call. |
| The same after a pause of 2 s (15 channels of 20), and from a stream that was admitted before a pause and cut its first segment after it. | The guard noticed only a lost quorum, and only at the admission. | The first segment's key has the revision of the request's arrival, and a timer detects pauses from 0.5 s. A delay before the server remains indistinguishable from a takeover. |
| The first of 40 replaced broadcasts could start again. | A channel remembered 32 names. | Another review raised that to 1,024 at the same time; the manual states the bound. |
| A client without a token could hold a connection for ever. | No deadline for a request body, nor for writing a response. The etcd client port waited for a handshake for over 45 s. | Deadlines of 30 s, 1 minute and 10 s. |
| Connections above the limit hung instead of being refused. The etcd ports had no limit. | The listener stopped accepting. | It closes them. |
| A failed `If-Match` was cacheable for 5 minutes; it and 416 were not JSON. A wrong method got 404. | `http.ServeContent`; the catch-all route. | Rewritten errors; 405. |
| An oversized admin body was read before it was refused. Opaque segments ignored the bitrate limit. | | Both get 413. |
| With 3 workers left, 203 entries of 1,060 segments missed their deadlines. | An upload holds its connection until the commit, so two connections allowed a slot about 20 jobs/s, which the scheduler did not know. | Eight connections per slot: 16 misses in a simultaneous run, and 6 and 1 in later ones. Only jobs shorter than the commit interval are affected. |
| 11.2 s between two appends (37 times in one run). | Workers were lost while shards were being rebalanced. A new owner did not know when the previous entry was listed, and applied only the first deadline limit. | It dates the entry by its batch's revision; see [handover deadlines](handover-deadlines.md). |
| With 3 workers and jobs of 3 to 100 ms, the cut line moved across most channels about every second. | One slow encode of 3 ms replaced a worker's speed, and with three workers only a factor of 2.45 counted as unstable capacity. | An outlier leaves 0.5 s of the average, and a swing of 5% at a constant worker count is unstable; see [small pools](small-pools.md). |
| `body is truncated` warnings blamed publishers while a server's disk was slow (not found by the audit). | Read from the code: a publisher closes its attempt once another server has answered, so nobody receives the 400. The channel's status showed it as a disconnect. | A closed upload is logged at debug level and leaves the status alone. It was tested with a closed connection, not with a slow disk. |

Its author's last run (commit 3183759, seed 2, 329 s) passed every test: 8,290 source segments, 264,921 playlists and 104,171 segment
reads, and 81 bans. The slowest source was listed after 2.6 s through a single failure, and after 3.0 s through the crash of all servers.

## The second check

Another model, which had written none of the product, read the changes since release 0.1.0 and added the rules for the new promises. Unlike the first, it read the code before it wrote them.

| Finding | Change |
| --- | --- |
| One request with a tab after that player's `Accept-Encoding` put the short playlist in the nginx edge's cache for everyone: 7 entries, then 5. | The edge sends the origin only the values that are in its key. |
| `start.m3u8` lost an entry when a new broadcast followed an ended one. | It withholds that entry after the end too, and so has no `EXT-X-ENDLIST` from four entries on. |
| The aligned playlists offered blocking reloads, and ignored them. | They no longer offer them. |
| Writes of over 100 ms, for any cause, paced viewers and refused hedged uploads (read from the code). | The threshold is 250 ms. Above it both remain, as [sizing](../docs/sizing.md#saturated-disks-and-links) says. |

Each run below had new seeds, was made once, and had no violation. They ran on 8 to 10 cores of the same VM, at a load average of 33 to 44 during the first two.

| Commit | Seed | Tests | Sources | Playlists, ordinary and native | Slowest source |
| --- | --- | --- | --- | --- | --- |
| b147f5b | 101 | All, with 14 faults | 9,594 | 307,820 and 109,659 | 2.3 s; 3.1 s through the crash of all servers |
| 0df1247 | 102 | All, with 14 faults | 10,291 | 322,307 and 109,727 | 4.4 s, on a slow link |
| 0df1247, with the original `shed-order` rule restored | 103 | Both losses of workers | 2,613 | 93,958 and 32,852 | 0.2 s |
| dd4700a | 104 | Graceful restart, workers lost in a rebalancing, crash | 2,300 | 82,697 and 28,298 | 1.1 s |

## The third check

Another model, which had written none of the product, read the changes from release 0.2.0 to 473f83e and compared the promises with the audit's rules.
No fault interrupted a handover or restarted servers back to back, and the pool always began with 12 workers. It added `-audit.workers` and six faults:
a rolling restart of all servers, a drain that is ended halfway, and a crash or a pause of the draining server or of a successor, halfway and for 12 s.
During the last five, all links have 8 ms of delay, and the test fails unless it has seen the server with only a part of its shards.

| Finding | Cause | Change |
| --- | --- | --- |
| While one of three servers drained, the failure of another stopped all ingest until it returned: 181 sources were late, and the slowest took 12.3 s. An outage of 5 s had passed, with sources of 5.3 s. | A draining server got no new copy, even when no other server could hold the second one. That code is the same in release 0.2.0. | It gets a copy when every other server has been tried (c251c7f). The slowest source then took 1.5 s. |
| A request that was held for a loading shard waited for every shard of the claim (read from the code). With four shards, of which one took 2.5 s to load and three 50 ms, all four calls took 2.5 s; without the hold, three took 60 ms. | One signal for the whole claim. | One for each shard (8746ccc). Three calls then took 50 ms. |

The new schedule of metadata attempts and the constants of `writelatency` behave as before, judged from the code.

Each run was made once, with TLS, on 8 cores of the same VM and with data on tmpfs. "Patched" is 473f83e with the reviewer's trial fixes: that of 8746ccc, and copies on a
draining server only while fewer than two servers are eligible. The last two runs shared the machine with `make test-faults`, on other cores. The first run had the earlier audit. The outage was 5 s for the seeds 202 and 203.

| Seed | Product | Workers | Faults | Sources | Slowest source | Steal | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 201 | 473f83e | 12 | The earlier 14, and all other tests | 9,747 | 1.8 s; 2.7 s through the crash of all servers | 0.2% | 0 |
| 202 | 473f83e | 12 | The new six, slow link | 3,551 | 5.3 s | 0.4% | 0 |
| 203 | 473f83e | 3 | Two rolling restarts, ended drain, successor's crash, pause while draining, crash | 2,765 | 5.3 s | 0.1% | 0 |
| 204 | 473f83e | 12 | Successor's crash and pause | 1,443 | **12.3 s** | 0.1% | **181** |
| 205 | 473f83e | 1 | Two rolling restarts, ended drain, crash while draining, short pause | 2,235 | 1.4 s | 0.2% | 0 |
| 206 | Patched | 12 | Successor's crash and pause, crash of all servers | 2,079 | 2.2 s; 2.5 s through the crash of all servers | 0.1% | 0 |
| 207 | Patched | 2 | Successor's crash and pause, rolling restart, pause while draining, slow link | 2,988 | 5.2 s, on the slow link; otherwise 2.2 s | 1.3% | 0 |
| 208 | Patched | 12 | Three slow links | 2,670 | 4.2 s | 0.3% | 0 |
| 209 | c251c7f | 12 | All 20, and all other tests | 12,982 | 2.3 s; 3.1 s through the crash of all servers | 0.5% | 0 |
| 210 | c251c7f | 12 | Six slow links | 4,857 | 4.4 s | 0.7% | 0 |

The seven rolling restarts, in pools of 1 to 12 workers, left no gap in 160p30, and their slowest source took 0.44 s.

`make test-faults SEED=3` passed in one run of 15 minutes on 8 cores, with 0.8% of steal. It ran on the patched product, not on c251c7f.
Through its single failures the slowest source took 3.6 s, on a slow link.

Two effects of slow links violated no rule. Four of the 13 left gaps in 160p30: 11, 11, 11 and 21. A slow server that drains itself
also handed over gradually, although it served badly meanwhile: five such handovers took 0.2 to 0.8 s with seed 210, against 0.12 s for a takeover in the same run.
Since 6de6704 its successors claim all its shards at once.

## The fourth check

Another model, which had written none of the product, read the changes from 539b452 to 6b0c17a. No rule covered the aim that a server's failure leaves
no 160p30 gap on the channels of the other servers. It added `failure-gap`, `-audit.delegate` and `-audit.link-delay`.

Each run was made once, with TLS, on the same VM and with data on tmpfs. Except in the full audits and with seed 309, the faults hit the server with the most workers.
The "11 faults" are five slow links of 400 ms, a crash, two pauses and three partitions. With those, the pool sheds 720p60 on 4 cores, but not on 8.

| Seed | Product | Cores | Workers | Faults | Sources | Slowest source | `failure-gap` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 301 | 0c011c6 | 8 | 12 | All 20, and all other tests | 13,923 | 4.9 s | Not yet a rule; only the crash of all servers left 160p30 gaps |
| 302 | 0c011c6 | 4 | 6 | 11 faults | 8,089 | 5.3 s | **3** |
| 303 | 0c011c6 | 4 | 12 | 11 faults | 8,117 | 5.6 s | **1** |
| 304 | 539b452 | 4 | 3 | Six slow links of 700 ms | 5,120 | 2.0 s | **234** |
| 304 | 0c011c6 | 4 | 3 | The same | 5,119 | 3.0 s | 0 |
| 302 | e971f91 | 8 | 6 | 11 faults | 7,895 | 2.6 s | 0 |
| 303 | e971f91 | 8 | 12 | 11 faults | 7,720 | 4.2 s | 0 |
| 302 | e971f91 | 4 | 6 | 11 faults | 8,369 | 3.9 s | 0 |
| 303 | e971f91 | 4 | 12 | 11 faults | 8,259 | 6.9 s | **1** |
| 306 | e971f91 | 8 | 12 | All 20, and all other tests | 12,583 | 2.5 s | **1** |
| 307 | From 539b452 to e971f91 | 4 | 3 | A rolling upgrade with six faults between and after its steps | 4,209 | 2.7 s | 0 |
| 308 | e971f91 | 4 | 2 | Four slow links of 150 ms, crash, rolling restart, successor's crash, partition | 5,580 | 1.8 s | 0 |
| 309 | e971f91 | 8 | 12 | Partition, six failures of a successor | 5,231 | 1.6 s | 0 |
| 302 | 6b0c17a | 4 | 6 | 11 faults | 8,050 | 5.1 s | **1** |
| 303 | 6b0c17a | 4 | 12 | 11 faults | 8,416 | 4.9 s | 0 |
| 304 | 6b0c17a | 4 | 3 | Six slow links of 700 ms | 5,107 | 4.2 s | 0 |
| 306 | 6b0c17a | 8 | 12 | All 20, and all other tests | 12,509 | 4.9 s | 0 |
| 307 | From 539b452 to 6b0c17a | 4 | 3 | The same upgrade | 4,219 | 2.8 s | 0 |
| 309 | 6b0c17a | 8 | 12 | Partition, six failures of a successor | 5,047 | 1.7 s | 0 |
| 302 | 6de6704 | 4 | 6 | 11 faults | 8,084 | 4.3 s | 0 |
| 303 | 6de6704 | 4 | 12 | 11 faults | 8,171 | 4.8 s | 0 |
| 310 | 6de6704 | 8 | 12 | All 20, and all other tests | 13,049 | 2.7 s; 3.0 s through the crash of all servers | 0 |
| 311 | 14fc8da | 8 | 12 | All 20, and all other tests | 12,828 | 5.2 s | **1** |

No other rule was violated. The causes below are inferred from the logs and the code.

| Gap | Cause |
| --- | --- |
| Seed 302 on 0c011c6, one segment of 4 s | The slow server was the delegate and etcd's leader. Commits stalled twice, and the limit since the previous append expired meanwhile. A healthy owner extends no deadline for a stall that follows the source's commit, so **this remains possible**. |
| Seeds 302 and 303 on 0c011c6, three segments of 1 s | A later segment's result closed an entry one segment duration after its save. That keeps promise 3, but is shorter than a failover. The rule does not exempt it. |
| Seed 303 on e971f91 | The pool was divided. A server's only worker left as the controller's links became slow, and it had none for 3.4 s. Without a delegate, it offers its jobs to nobody. |
| Seed 306 | A draining server released all workers at once. One successor crashed, and the other took 3.6 s to reach the shard. The job waited without a worker. |
| Seed 302 on 6b0c17a, one segment of 4 s | As in the first row. The slow leader delayed the source by 2.8 s, which left the job 0.9 s until the limit since the previous append. Since ff1814c that limit leaves it 2 s. |
| Seed 311 on 14fc8da, one segment of 1 s | As in the second row. Release 0.2.3 [addresses it](short-segments.md), and that seed passed in [the fifth check](#the-fifth-check). During a drain, the successor that was the controller and held seven workers crashed while the source was being saved. The shard's owner was the other successor. The gap was listed 1.1 s after the upload's response, and 0.1 s after the next one. Why the job had no result by then is unknown. |

6b0c17a lets any server without workers offer its 160p30 jobs to another, which addresses the third and fourth rows. A seed does not fix the timing,
and these gaps are rare, so one passing run does not prove that. For segments of 1 s, ff1814c counts that second from the end of the source's commit.
It is still shorter than a failover.

The upgrade used a temporary fault that is not in the repository, and so did a comparison with 215 ms of delay on all links, twice for 25 s (seed 305).
That is beyond one failure: 539b452 had 692 gaps in 160p30 and sources of up to 9.7 s, and 0c011c6 had 641 and 8.5 s.

A further model made the three runs on 6de6704, at the same time, and reviewed that commit and ff1814c. For a minute, unit tests at the lowest priority shared the cores of seed 310.
Seeds 302 and 303 each had two 160p30 gaps that the rule permits, against 12 and 13 on 6b0c17a.

The review found **a regression in 6de6704** that no audit hit. A draining server counts as slow if one of its last two heartbeats took over 250 ms.
A requested drain after a single heartbeat of 300 ms is therefore a failover, with its 2 s of grace. In virtual time, with a job that never delivered, appends were 8.8 s apart,
where less than 8 s is promised. They stayed within 7.5 s with a heartbeat of 200 ms, and with the earlier takeover code.

The changed tests only gain assertions. The packages' tests detected five of seven mutations, and missed these: no grace after the takeover from a slow owner,
and a later result that waits a whole segment duration after a slow commit, instead of `minResultWait`.

A requested drain now publishes no latency, so it counts as slow only if the server also finds itself slow. `TestOnlyASlowOwnersDrainExtendsTheDeadline` and `TestSlowCommitLeavesTimeForItsJobs` cover the regression and both mutations.

Another model made the run on 14fc8da, **which failed**, and read that commit and 92ab124. The changed tests are at least as strict as before; it ran no mutations.
Judged from the code, **the regression remains during a rolling upgrade**: a server of release 0.2.0 still publishes its latency while it drains,
so an upgraded successor takes its drain after one slow heartbeat for a failover.

## The fifth check

Another model, which had written none of the product, read the changes from 620ecd2 to b836685. It added `-audit.busy-channels` and `TestLimitsRTMPClientThatStaysConnected`.
A busy channel has segments of 1 s, but also their size and their polling viewers, so 34 of them are a much higher load.

Each run was made once, with TLS and 12 workers, on the same VM and with data on tmpfs. The product's code is the same in 674e445 and 239311c. The "12 faults" are
five crashes and a pause of a successor, a crash, a crash while draining, an immediate restart, a short pause, a partition and a slow link.

| Seed | Product | Cores | Busy channels | Faults | Sources | Slowest source | Outcome |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 311 | 674e445 | 8 | 4 | All 20, and all other tests | 13,269 | 3.7 s | Passed |
| 331 | 239311c | 4 | 34 | 12 faults | | | **Failed**: not reported repaired within a minute of the seventh fault. The history was not checked. |
| 331 | 620ecd2 | 4 | 34 | 12 faults | | | Stopped by the checker before its verdict. Faults took up to 53 s with their repair, and the cores were 0 to 4% idle. |
| 332 | 239311c, with a log of each start of the 2 s | 4 | 34 | 11 graceful restarts, two ended drains, loss of workers, crash | 17,811 | 2.6 s | **Failed**: 5 `restart-gap` on segments of 1 s, 24 `rendition-late`, 1 `freeze` of 8.4 s |
| 331 | 239311c | 8 | 34 | 12 faults | 14,816 | 3.9 s | Passed, with no 160p30 gap in any channel |
| 332 | 239311c | 8 | 34 | Seven graceful restarts, two ended drains | 3,729 | 0.6 s | Passed |
| 332 | 620ecd2 | 4 | 34 | Four graceful restarts, one ended drain | 3,639 | 1.9 s | **Failed**: 2 `restart-gap` on segments of 1 s |
| 333 | b836685 | 8 | 4 | All 20, and all other tests | 12,506 | 4.8 s | Passed |

Four cores are too few for this load: with seed 332 the clients themselves stalled for 1.7 s. The first failure is probably repair's lower rate while writes take over 50 ms, which
620ecd2 showed too. That is inferred; the audit now prints the last status. Without spare CPU, a graceful restart can leave a 160p30 gap with segments of 1 s, before these changes and after them.
The shorter run on 620ecd2 had no `rendition-late` or `freeze`, so it does not show whether those are new.
The passing runs do not prove the fix, because [eight cores gave no gap before it either](short-segments.md#reproducing-it).

**The wait of 2 s.** Promise 3 lets a server failure delay a listing, and the wait never passes the earlier entry's deadline. With seed 332 only the crash started it.
It applies to all channels, and also starts when a server drains itself for slowness, which the manual counts as a failure and the requirements' list does not.
Judged from the code, a graceful restart starts it too if one commit of the observer lasts through the whole drain, which takes at least 1 s.
No client can observe the wait, because a worker hears "accepted" only after the commit; the audit bounds it only through `rendition-late`.

**The changed tests.** The old and the new edge tests failed alike for five wrong nginx configurations. Of 16 mutations of the product, eleven needed no new test.
The other five now have one:

| Mutation | Was it covered before? |
| --- | --- |
| The router names no owner. | Only by the failover test's assertion of the placement, judged from the code. |
| A server refuses some broadcasts without a pause. | By the integration tests, which now reconnect; judged from the code. |
| `Write` ignores the preferred server. | As the first. The repair tests of 620ecd2 miss it too. |
| One waiting job reserves all slots; slowness is no failure. | The code is new. |

`TestSnapshotsAndCompaction` no longer fails on a commit of over 3 s, which was an assertion of speed.

## The sixth check

A model that had written none of release 0.3.0 [read its changed tests](test-changes.md#independent-review-for-release-030), and added these promises to the audit.

| Promise | Rule or test |
| --- | --- |
| Renditions are listed from 3.7 s to the deadline, and appends are at most 6 s apart, each within 0.5 s | `rendition-early`, `rendition-late`, `freeze`, `TestAPIListingTimesAndNewWindows` |
| Playlists end together and for good; dates add up, and are equal in all variants; players start with three segments | `end-tag`, `date`, `alignment`, `TestAPIViewersWaitForAStartBuffer` |
| Protected channels are shed last; economy precedes shedding | `shed-order`, `TestVideo` |
| Slices join to the same bytes, and to every frame once, with the source's PTS and audio | `determinism`; `frames` and `audio` in `TestVideo`. Each of the first two detected a mutation. |
| Survivors restart beside a dead member within 15 s; one channel causes no 160p30 gap in another | The faults `restart-beside-dead-member` and `abusive-channels`; `unprovoked-gap` |

Each run was made once, with TLS. "Shared" is 20 vCPUs of a VM with other work, and its load average. The others are idle VMs of 8 vCPUs, or 4 for separate servers.

| Product | Machines | Run | Outcome |
| --- | --- | --- | --- |
| cfc864e | Idle | 22 faults on three clusters, and all other tests | Passed |
| 8375668 | Shared, about 90 | `make audit`, seed 2 | **Failed**: 3 `source-late` (10.2 s), 24 `failure-gap`, 64 `freeze`, 362 `rendition-late`, 2 `fallback` |
| b4dbf38 | Shared, about 30 | The same | Passed |
| e87afe0 | Shared, up to 185 | `make audit`, seed 1 | **Failed**: 6 `rendition-late`, by 32 ms, before the first fault |
| e87afe0 | The same | `make test-upgrade`, with video on the upgraded cluster | Passed |
| 11f8c44 | Idle | 22 faults on four clusters; all other tests; seven faults of the delegate of three workers | Passed |
| 11f8c44 | Separate | 100 channels, 5,176 sources: power loss (also silent, with an empty disk, of most workers and of all servers), a pause, two partitions | Passed. Through one failure, sources took at most 1.5 s and renditions 4.9 s, with no 160p30 gap. |
| 11f8c44 | Separate | The same faults with FFmpeg: four 864p channels, the default ladder | Passed. All 139,657 decoded frames were right. Five 160p30 gaps, at a partition and at the loss of all servers. |
| 11f8c44 | Idle, 87% busy | 34 busy channels, seven faults | **Failed**: 1 `source-late` (8.5 s) |
| 11f8c44 | Idle, 75% busy | `TestFailuresOfTheDelegate` | **Failed** in one of ten cases: viewers stalled for 1.2 s, with slow links and one worker. Not traced. |

**The source of 10.2 s was a bug.** One late probe between the two healthy servers blocked every accusation for 10 s, so a leader with slow links kept its role. In virtual time one delayed
packet reproduced it, with 9.8 s. Since b4dbf38 a peer that answers no probe in time is accused in any case, and the source takes 2.3 to 3.0 s. Then 108 virtual runs with 0.3% of loss on all links and one fault had no violation.
That run's other late listings, and the six on e87afe0, are attributed to the lack of CPU, because idle machines had none. That is inferred.

**The source of 8.5 s is open.** It was a broadcast's first segment, and got an immediate 503 for 8.3 s while one server drained and another was dead. It was listed as soon as it was acknowledged.
The last server owned every shard, so admission probably refused it; the history lacks the responses' text. The guarantees assume room for the load, but the audit's rule has no such exemption.

Three of the audit's own checks were wrong, and changed after they had failed; nobody else has reviewed that. `fallback` did not know the URI of a preroll, and judged an entry whose lower rendition a ban had hidden.
The economy check ignored that the status counts channels one report later, and now allows 2 s. `TestVideo`'s first throttle took as long for one rendition as for four, so shedding could not help and two runs lacked coverage.

The reported failure of `TestAPINativePlayer` did not recur in eleven runs. The audit checks the extension only as an upper limit, and no slow, lossy or full disk or link on separate machines.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

Another model, which had written none of the product, read the changes from abf0b7b to the final build and their tests. It changed no rule, and added these cases.

| Behaviour | Case |
| --- | --- |
| Shards move by load, with no gap and no late listing | The fault `uneven-load` adds 40 channels to one server's shards, and requires that some shards leave it. |
| Striped second copies, batched requests, large bodies | `-audit.servers`, and twelve channels with segments of up to 3 MB in `-audit.full-size` |
| A slow server keeps its publishers | `TestAPIStreamsSurviveSlowLinksOfTheirServer` |
| A stream without audio gets silence of the same length, and `CODECS` says so | Both stream tests |

The third found **a bug**: a slow server reset an HTTP publisher whose connection had served a viewer, as behind a proxy. It was fixed.
A modified FLV file showed that two frames in one RTMP message turned all of a channel's renditions into gaps; they were then separated.

Each run was made once, with TLS, and **none had a violation**. "One" is an idle VM of 8 vCPUs. "Separate" is four servers of 3 vCPUs, with the clients and the workers on two more VMs.
Its twelve faults are real power losses (of a member, a client of etcd, a partitioned server that returns empty, most workers, and all servers with one disk emptied), two pauses, three partitions, a slow disk and a link of 20 Mbit/s.

| Build, in order | Machines | Run | Seed | Sources | Slowest source through one failure |
| --- | --- | --- | --- | --- | --- |
| 1 | One | 22 faults, and all other tests | 701 | 15,741 | 1.6 s |
| 2 | One | Five servers, full size, ten faults | 702 | 6,886 | 1.3 s |
| 3 | Separate | Full size, twelve faults | 703 | 10,830 | 1.4 s |
| 4 | One | 23 faults, and all other tests | 705 | 16,257 | 1.9 s |
| 4 | One | 34 busy channels, nine faults of the delegate | 706 | 14,012 | 1.9 s |
| Final | One | 23 faults, and all other tests | 707 | 16,491 | 1.5 s |
| Final | One | Four pauses of 35 s and four restarts beside a dead member, aimed at the delegate | 708 | 8,422 | 1.3 s |
| Final | Shared | The same, with random targets | 705 | 8,371 | 1.3 s |
| Just after it | Shared, 32 vCPUs | `make audit`: 23 faults on four clusters, and all other tests | 710 | 15,925 | 2.2 s |

**The run on separate machines was not repeated on the last two builds**, for lack of machine time. The later power losses below include the last change to the store.

With the synthetic encoder, only the loss of the quorum left 160p30 gaps. `make test-upgrade` passed. The sixth check's source of 8.5 s did not recur.

**The power loss can fail the audit.** These VMs keep `O_DIRECT` writes without a sync, so two builds used buffered writes. With `fdatasync`, two power losses of all servers lost nothing.
Without it, one gave 9,176 violations of `durable`.

Two effects broke no rule, and are not explained:

- With seed 705 on build 4, a pause of 35 s shed all but 160p30 from 113 segments, although the pool had room. Nine such pauses on the final build shed nothing.
- `TestVideo` does not forbid 160p30 gaps. On idle machines it had none in 93 segments on build 1, two on build 4, and four and one on the final build. The four were one in each channel, after the delegate's crash.
  Side by side at a load average of 60 to 100, four runs of each had 5 gaps on the final build and 9 on abf0b7b. So a regression is neither shown nor excluded.

## Rules that were changed

Three rules were changed after they had failed.

- `freeze` was made to exempt spans in which any shard changed its owner. That hid a real fault. The rule is restored, and no longer exempts graceful restarts either.
- `shed-order` compared two channels that each kept the same renditions three times. The oscillating line produced that
  by chance, within the exempt 2 s of a change. That oscillation was a fault too, and is fixed. The original rule is restored, beside one for shorter inversions that exempts the 2 s around each change.
- `monotonic` took a playlist for live for 30 s after a segment, but a ban ends the broadcast. The manual had not said so.

## Not checked

Loss of unsynced writes, failing disks and wrong clocks (tmpfs, one machine); more than three servers; real-size payloads;
zombies with other bytes and workers that lie; webhooks and backups; saturated disks and links; the edge; the time from a result's acceptance to its listing;
the floor of one processor, because the audit sets `GOMAXPROCS`.

An HTTP/2 client that withholds flow-control credit was suspected of holding a playlist response for ever. It does not: the response deadline
resets the stream after a minute, on both listeners (`TestLimitsClientThatWithholdsCredit`).
