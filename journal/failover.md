# Failover under load

Each package had its own fault tests, and they passed. This entry records what failed when everything ran together.

All machines are AMD EPYC VMs, and payloads are at 1%. Three setups were used:

- **Loopback:** `server-faults.yaml` at scale 0.25, with three servers and the load on one 8-core VM.
- **Full:** 3,000 channels and 5,000 workers on three 8-core servers and three 8-core load machines. Their traffic goes through a
  user-space tunnel (about 3 ms round trip, about one core per machine).
- **Random:** 300 channels on five 2-core servers and a load machine, with a random fault about every 11 s.

Figures are single runs unless a range is given. Old and new builds did not alternate, so small differences mean little.

## Bugs, in the order found

| Symptom | Cause | Fix, and its effect |
| --- | --- | --- |
| Loopback: `source_publish_ms_max` of 2,392-4,418 for a crash (4 crashes), although detection takes 1-2 s | Every waiting request dialled the failed owner every 25 ms, and the takeover competed with that for the CPU. | Wait 500 ms, or until the owner changes. 1,491-2,586 (4 crashes; two of them also had the server's later CPU savings). |
| Random: a server that returned within a second lost 78-120 entries each time, 3-5 of them 160p30. A longer outage lost at most 4. | The new process was the emptiest candidate, so it took its own shards back. It had no workers, and no record of when past revisions were committed, so every open job counted as overdue. | Its shards go to the others, and a starting server copies the revision clock's history. No 160p30 gap at a quick restart since. The two changes were not measured apart. |
| 197 entries shed right after a partition healed | Probably the returning server: it was still the oldest, and became the controller again with outdated state. | Seniority restarts after an outage. At most 8 since. |
| Acknowledged segments were never seen, after a disk stall of over 20 s on all servers | Read from the code, not from that run: the window's minimum listing time ran during the outage, so the publishers' backlog pushed entries out before any client had reloaded. | The window's start stays for 12 s after an outage or a takeover. A quorum loss of 60 s now gives only `source_late`. |
| Found by reading: a partitioned owner held blocking reloads for 12 s | It cannot hear of its successor. The load tool's probes hid that. | It releases its shards when it loses the quorum, after 2.5 s. |
| Found by reading: `drain` could finish before the copies were made | The under-replicated count was 0 until the survey ended. | It starts at the number of objects. |
| 250 ms on one server's links: 4 violations and 89 s of stalls in a random run | The server was never silent, so it kept its shards, its workers and the etcd leadership. | See below. |
| The same fault, held for 25 s: no source was listed for 24 s on some channels | With a slow etcd, a claim's hedged duplicate answered first and reported failure. The successor claimed again, and again, and never loaded the shard. | A failed claim that finds the server's own record counts. By itself: 24,721 to 2,158 ms. |
| Full: a graceful stop caused an outage of 50 s, half a minute after another server's partition had healed | See below. | A member that applies nothing for 3 s behind a majority restarts. |
| A partitioned server counted 395,000 objects as under-replicated | Nobody answered its survey. It could then start to copy them on its return. | No repair without a quorum. Not measured by itself. |

## Slow servers

A slow server drains itself when its heartbeats take four times as long as the others', and a slow leader resigns. The rules are relative, so
that a cluster that is overloaded as a whole does nothing. `TestSlowLinks`, 40 channels, 250 ms each way on the server with all roles:

| Build | `source_publish_ms_max` | `missed_share` | Violations |
| --- | --- | --- | --- |
| Drains itself, claim bug present | 24,721 | not recorded | 213 |
| Drains itself, stays the leader | 2,158 | 0.001 | 0 |
| Also resigns (4 runs) | 2,887-3,475 | 0.002-0.020 | 0 |

At that delay resigning makes the peak worse, because it adds an election. It stays because a slow leader makes every commit of every server take
four link delays for as long as the fault lasts. At 700 ms each way that exceeds the 2.5 s after which a server gives up its quorum
(computed; not run without resigning). With resigning, the peak there was 2,046-4,034 ms, with no violation in 3 runs.

On a machine whose CPUs were saturated by other work, the first version passed the leadership back and forth between the two survivors of a crash, six times in
two minutes. The network now counts only above 200 ms, after a confirming poll, and with all members present.

### Viewer stalls

`TestSlowLinks` sometimes had a viewer stall without a violation. A log of every viewer's requests showed plain playlist reads of up to 5.7 s on the healthy servers. There were three causes:

- The slow leader resigned after 2.4-3.0 s, but kept its shards until about 6.3 s: it had delayed everybody's heartbeats, so its own stood out only later. It now drains when it resigns, and its shards move after 4.2-4.6 s.
- A read waited for the previous batch and then for the previous confirmation, which can exceed the batch's timeout of 2 s. Both now overlap after 100 ms.
- At 700 ms each way, the server regained its quorum and passed `/readyz` for about 4 s more, while its requests timed out after 3 s. It now stays unready while its heartbeats are slow.

Ten copies ran at once on six cores, which were over 90% busy. The first two changes were not measured apart.

| Build | Runs with a stall | Slowest playlist read at 250 ms | Slowest segment at 700 ms |
| --- | --- | --- | --- |
| Before | 3 of 10 | 5.4 s | 3.5 s |
| First two changes | 0 of 10 | 3.5 s | 4.1 s |
| All three | 2 of 20 | 3.9 s | 1.4 s |

With more copies than the cores could carry, 2 of 14 runs failed before, and 8 of 16 with the first two changes and a concurrent compilation; those loads are not comparable.

The remaining stalls, of 1.2 and 0.3 s, followed the 250 ms fault. In the first, a viewer that needs 3.1 s per segment had just started, and could afford a read of 2.6 s.
Until the slow leader resigns, every confirmation crosses its links, and a read that fails then waits for the takeover. A slow poll is now repeated after 100 ms instead of 500, and the leader checks every 100 ms. With that, 0 of 20 runs stalled, which is too few to show that none will.
A CPU burst of 0.7 s on the leader can now cause a transfer; that was not measured. A batch timeout above the confirmation's was not tried.

## The member that looked healthy

The first guess for the 50 s outage was a retry storm that had saturated the tunnels. A repeat with etcd's own log did not reproduce the outage, but showed
that the Raft stream readers never time out. After both 20 s partitions, the member heard its leader only 6-7 s after the heal, at TCP's next retransmission.
In the outage the leader kept its role for 36 s without committing, so the follower answered heartbeats but received no entries. That fits one
stream still in backoff while the other had recovered; it is an inference. Calls are hedged to the other members, so nothing showed until the third member stopped.

`TCP_USER_TIMEOUT` on the streams would address that one cause. Watching the applied index covers any cause, and rejoining is already the tested path, so only that was built.
In the next full run the restart fired after the partition, and the graceful stop that followed cost under 400 ms.

It leaves a window. In one random run a member restarted 5.5 s after its partition had healed, another was paused half a second later, and the cluster had no quorum for
7 s (`source_publish_ms_max` 8,357). Five members do not have that window.

### Closing the window

etcd means its stream readers to time out after 5 s, but sets that on `http.Transport.Dial`, and net/http prefers the `DialContext` that is also set. The local proxy had hidden the
fault, because it kept acknowledging packets. With a socket filter that drops them, `TestSecondFailureRightAfterAPartition` had 61 violations and a `source_publish_ms_max` of 12,296.

| Option | Finding |
| --- | --- |
| Repair the reader's timeout | The transport is not exported, and its readers start before it could be patched by reflection. Not built. |
| `TCP_USER_TIMEOUT` on the sender | By reading: the receiver learns nothing until its keepalive after 30 s, and meanwhile every message is a POST. Not built. |
| `TCP_RTO_MAX_MS` | Needs a recent kernel. Not built. |
| Restart the member sooner | Copies the database after every short partition, with only two voters meanwhile. It remains the fallback. |
| **The sender resets a stream that is in backoff, once a new connection to its receiver works** | Chosen. The receiver redials within 100 ms. |

The status had latched "caught up". It now follows a linearizable read that each member repeats on itself. `/readyz` first failed 2.5 s after the last such read, which can be
200 ms before the server gives up its quorum. `TestQuorumLossAndClusterCrash` caught that, and the limit is now 3 s.

Three idle servers in network namespaces, with nftables dropping packets in the router between them, on two shared cores; one run each. As soon as the status
and `/readyz` said repaired, another member (the leader, unless that was the partitioned one) was paused. The figures are seconds from the heal to "repaired", and from the pause to the next write:

| Partition | Before | After |
| --- | --- | --- |
| Follower, 2 s | 0.79, 1.37 | 1.46, 0.92 |
| Leader, 7 s | 0.86, 5.96 | 0.66, 0.92 |
| Follower, 14 s | 0.45, 13.02 | 0.66, 0.62 |
| Leader, inbound only, 14.3 s | 0.21, 13.09 | 0.96, 0.66 |
| Follower, outbound only, 14.6 s | 1.12, 11.85 | 0.40, 0.82 |
| Follower, 28 s | 1.37, over 20 | 0.73, 0.95 |

No member restarted. The test above then had no violation and a maximum of 2,437 ms. Its one-way drops show the status change by itself: the proxy still acknowledges the
member's packets, so nothing is reset, and the status says `lagging` until the restart, 4.1 to 4.6 s after the heal.

### A backoff inside a proxy

That test later failed once, with 71 violations and a source of 9,345 ms. After the one-way drop the member replicated again within 1.7 s, so it did not restart, and the pause of the leader
left the two followers without a quorum for its 9 s. The logs show that this member reset none of its own streams. I infer that its stream to the other follower was in backoff inside the proxy,
where nobody sees it: followers exchange nothing until an election. A service mesh or a tunnel would hide it in the same way.

A member now also resets a stream once its receiver answers again after 2 s of failed probes. It probes only while its polls of that member fail. The receiver may not hear of the reset, but the sender
then posts each message on another connection.

Sixteen clusters on eight cores each had a one-way drop of 14 s and then the pause. Neither build lost the quorum there, so these runs **do not reproduce the failure**; a unit test covers the reset.
The time from the heal to "repaired" was 9.0 to 10.9 s before, and 1.0 to 4.9 s after. The first run shared its cores with other tests, so that comparison favours the change.
One run of each build outlasted its load, and has no result.

## Changing the members under load

- The documented steps to add or remove a member could not be followed: the configuration refused 2, 4 and 6 members. Only `init` refuses them now.
- A lost member could not return at another address. The leader took the URL from its own configuration, and could not be restarted with a new one while it was one of two voters.
- A rolling restart answered 503 to uploads that met a process before its registration, or after it had deregistered. The first now wait, and the public listener closes before the deregistration.
  With 64 channels on one saturated core, 12 such answers became 0 (one run each; the two changes were not measured apart).

## The graceful handover

A graceful restart at full counts cost 0.5 to 1.2 s, against a limit of 1 s. One shard loads in 10 to 30 ms, but each successor claimed its eleven at once, while
1,700 workers reconnected, and none was available before the last. Meanwhile it refused requests, and their senders retried after 20, 60, 140, 300, 620 and 1,120 ms.
A load of 630 ms therefore cost 1,120 ms, and about 5,000 blocking reloads repeated themselves five times on the cores that the load needed.

These are five restarts of a shard owner per run, with 3,000 channels and 5,000 workers on 20 vCPUs of one VM; one run each, at 0 to 2% of steal:

| Build | Longest claim and load of each restart, ms | `source_publish_ms_max` of each restart |
| --- | --- | --- |
| Before | 190 to 550 | 647, 586, 459, 804, 827 |
| A request waits for the load | 270 to 510 | 588, 713, 526, under 450, 652 |
| Also two shards per claim | 120 to 220 | At most 406 |

The first change removes the overshoot, which none of these restarts happened to meet. It also applies to the takeover from a failed owner. Plain playlist reads still retry,
because they travel in batches, and one waiting shard would delay the others.

Three alternating pairs of four restarts then ran beside other work, and showed no gain: 1,872, 1,905 and 1,397 ms before, against 1,930, 1,648 and 1,032, at 6 to 15% of steal.
There, sources took up to 1.1 s without any fault, and the peak came a second after the handover, when the server closes its connections. A profile of that second had garbage collection at 3 cores and
repair at 0.5, so delaying repair was not tried.

In a partition, publishers had their acknowledgement within 1.4 s, yet `source_publish_ms_max` was 2.9 s. The difference is probably the observers that wait on the partitioned server until it gives up its quorum, after 2.5 s.

## A slow delegate

The audit had 160p30 gaps after 4 of 13 slow-link faults, without knowing whose channels they were. `TestFailuresOfTheDelegate` aims each fault at the server that holds a small pool.
With 6 workers, twenty crashes, pauses and partitions cost the other servers' channels no gap. Five faults of 250 ms each way cost one, and five of 700 ms cost 131, with 0.3 s of stalls.

A job has about 3.5 s, because the playlist's previous append limits it. At 700 ms the slow server drained itself only after about 4 s, on its third heartbeat of 1.4 s.
The first ideas all made that drain faster. None was built: a slow leader delays everybody's heartbeats, so no rule on heartbeats can be both quick and sure.
Moving a few workers is cheap, unlike moving shards, so the delegate now judges its links by itself, on less evidence.

That alone passed with 6 workers. Pools of 1, 2 and 8 workers, and a trace of each 160p30 job, then showed five more causes:

| Cause | Change |
| --- | --- |
| The controller, still naming the failed delegate, ordered the arriving workers back. They took no job for up to 3 s, while they finished their own. | Moves to a former delegate are cancelled. |
| Each late heartbeat made the slow server the controller again, and its successor began its 0.5 s of startup anew. | A silent server needs two timely heartbeats. |
| With the leader slow, a successor was named after 3.5 s. A server to which no worker had come waited for that. | It offers its jobs to substitutes. |
| The backlog made a dozen attempts late at once. Each doubled the suspension, so the only worker was idle for 18 s. A crash or pause did that too. | Concurrent failures count once. |
| A server with workers retried the delegate, so its jobs were away for 500 of every 600 ms. Guessed from [the independent check's](independent-check.md) histories, not traced. | It keeps them for 2 s. |

Each row below is e971f91 without one change: 60 channels, three servers (five for the pool of 8), faults of 6 s, about ten per run, one run per case.
Up to 15 such clusters shared 16 vCPUs. Cells are 160p30 gaps in the other servers' channels, and seconds of stalls.

| Without | 1 worker, 250 ms | 1 worker, 1,500 ms | 1 worker, 700 ms | 2 workers, 700 ms | 8 workers, 700 ms | 1 worker, pause |
| --- | --- | --- | --- | --- | --- | --- |
| Nothing | 0 | 0 | 0 | 0 | 0 | 0 |
| The delegate's probes | 0 | 0 | 109 | 66, 3.5 s | 187, 3.9 s | 0 |
| Cancelled moves | 4 | 0 | | | | |
| The second heartbeat | 0 | 4 | | | | |
| Substitutes | 0 | 0 | 0 | 2, 5.1 s | 0 | 3 |
| Counting once | 377, 42.5 s | 37, 14.2 s | | | | |
| Keeping the jobs | 0, 3.5 s | 3 | | | | |

The first version probed for four rounds of 250 ms, and ended the isolation as soon as another delegate was named. It had 3 gaps in 77 faults; in one case the slow server became the delegate again.
Hence the 5 s in which it asks for no workers. The timeout rose to 400 ms so that links that are slow everywhere isolate only a delegate whose calls nearly time out anyway.

Counting once might have helped workers that lie about their slots. In 100 seeds of simulated `preempt-half --scale 0.04` it made no clear difference: 3 gaps in 160p30 against 6 with
a tenth of the workers lying, and 55 against 47 with half.

The independent check then found one gap in each of two runs without any delegate. A draining server had released its workers while its successor crashed, and a server's last worker left as the
controller's links became slow. So any server without workers now looks for a substitute. In a large pool that would repeat thousands of running jobs at each drain, and a cluster without workers
would exchange its queues ten times a second. A substitute therefore gets only the lowest rendition, after it has answered an empty request. With that, 158 faults on pools of 1, 2 and 8 cost no gap or stall.

### When the delegate also leads etcd

`make test-faults SEED=2` then failed with 4.1 s of stalls, after one 160p30 gap in a channel of the slow server itself. A viewer of that rendition gets a fallback, which may be the source.
The slow leader lost its shards only after 3 to 4 s, and because it was draining and not silent, its successor gave the jobs no grace: they arrived with 0.05 to 0.3 s left.
The independent check had a related gap on a healthy owner, whose source had taken 2.8 s to commit.

Fourteen clusters ran at once, with 6 or 2 workers and 126 faults of 250 or 350 ms on the delegate, which was the leader in about half of them. One run per build:

| Build | Clusters with any 160p30 gap | With a gap in another server's channel | With stalls |
| --- | --- | --- | --- |
| Jobs keep 2 s after their source's commit | 14 | 0 | 4 |
| Also, a slow owner counts as failed | 4 | 1 | 0 |

The first change was not measured against its absence; a unit test covers it. The one gap in another server's channel is unexplained: a worker that had just moved took 1.8 s for the job, which had 1.7 s.
The others were in the slow server's own channels, mostly decided by that server before it lost the shard. Postponing deadlines whenever commits are slow would cover those, but would also
lengthen the append interval on saturated disks, so it was not built.

With segments of 1 s, a job that the failure delays for a second is overtaken by the next segment's, and becomes a gap. Waiting for it would delay an accepted result, and an owner
cannot tell in time that a failure excuses that. [That proved wrong](short-segments.md).

### The speed that collapsed

With the changes for short segments, the same 14 clusters had one gap in another server's channel in two runs of 126 faults. `make test-faults SEED=2` then failed with 5 such gaps after crashes and 1 with slow links, both in a pool of one worker.

In the server's log the job had been assigned and never uploaded. I guessed at a stuck connection, a lost wake-up and the new overtaking, all wrongly. A log of the scheduler's own decisions showed that it had
abandoned the job as infeasible: its estimate of the only worker's speed had fallen from 78 million pixels/s to as little as 1,024. Each late attempt divided that estimate by up to four, and the backlog after a failover
made many of the worker's 96 attempts late together. Release 0.2.2 had made concurrent attempts count once for the slots and the suspension, and had missed the speed.

| Build | Faults of 250 ms each way on the delegate of one worker | Gaps in another server's channel | Stalls |
| --- | --- | --- | --- |
| Before | 63 | 17 | 5.3 s |
| Concurrent attempts count once | 126 | 0 | 0.1 s |

Seven clusters with crashes had no gap before the change, so the 5 gaps after crashes, and the unexplained one above, are attributed to this cause without a trace.
Successive groups of attempts still multiply: the lowest estimate at an abandonment was 5 million pixels/s. The slow server's own channels still have a few gaps, and a viewer of one can stall briefly.

## Without spare CPU

Two runs of `server-faults.yaml` at full counts on one 32-vCPU machine that other work saturated (load average 40-100) had thousands of late entries during the first
crash. One of them recovered only half a minute after the server had returned. A third, at a load average of about 22 before its start, passed. The time limits assume that the survivors have room.

## Corrections to the load tool

With `--external-faults` the tool learns of a fault from `/readyz`, and it learned too late. Both cases gave `result_delayed` during a fault, where the promise allows it:

- A partitioned server passes its probes for 2.5 s (199 violations in one full run, 1 in a random one). Such an outage is now dated 2.5 s earlier.
- A server on a lossy link timed out its probes but answered other requests, and never counted as failed (4 violations). Every failed probe now counts.

Both corrections let a slow server excuse itself, so `--fault-listen` has replaced that mode. Faults that the tool injects are recorded at their true time, and no limit changed.

A 30-channel run once reported a `source_publish_ms_max` of 106 through a crash. The figure does include retried uploads; probably no upload of that run met the
failure. The timeline now has the maximum of each second, which shows every fault at larger scales.
