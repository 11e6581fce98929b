# One health signal

## The problem

Clean failures cost about 2 s, and half-failures far more: at peak on separate machines, 15% packet loss on one server delayed sources by 6.9 s, and a slow link by 5.3 s.
Four mechanisms looked for a slow server, each added after one incident:

| Mechanism | Evidence | Why it was late |
| --- | --- | --- |
| Membership | The median of five heartbeats through etcd | The heartbeats cross the slow links. A slow leader delays everyone's. Loss rarely moves a median. |
| The etcd leader | Its polls of the members | The resignation crosses its own links. |
| A small pool's delegate | Its own probes | It covered only that server's workers. |
| Replication | Late puts, and extra puts as probes | Fast, but private to that package. |

## Options

| Option | Finding |
| --- | --- |
| A faster rule on heartbeats | Not built. A slow leader makes all of them slow, so no such rule is both quick and sure. |
| UDP probes | Not built. They count losses exactly, but need another firewall rule, and do not show what TCP makes of a loss. |
| Statistics of real calls | Not built. A busy connection repairs a loss within a round trip, so the rare 3 s wait has no precursor. An idle server has no calls. |
| **One TCP probe in flight per neighbor** | Chosen. Any lost packet costs it a retransmission timeout of 200 ms, so one threshold of 150 ms covers delay, queues, loss and silence. |

The hard part is blame. The faulty server sees all links as bad, and so does everyone under overload. So only a server whose other links are clean accuses, and two must agree.
That also keeps two servers eligible, with no further rule. A slow server is then treated as a failed one: the takeover path already existed.

Raft keeps a leader while any heartbeat arrives, so a follower now sends itself `MsgTimeoutNow`. That needs no packet from the leader, and replaces the transfer, the forced stop and their five constants.

## Results in virtual time

Slowest source in ms, five servers, one run each; 150 channels before and 60 after. "Before" has no resignation of a slow leader, which the model lacked, so only its followers are comparable.

| Fault of a follower | Before | After | After, of the leader |
| --- | --- | --- | --- |
| Crash | 987 | 135 | 573 |
| Partition from the other servers | 2,157 | 1,130 | 1,117 |
| 300 ms of delay | 1,007 | 725 | 761 |
| 15% loss | 3,577 | 306 | 1,121 |
| Slow link | 2,354 | 1,906 | 1,116 |

About 1,100 ms is the floor: the publisher waits 1 s before it tries another server.

Probes cost a server about 2% of a core: five idle servers with TLS used 8.5 to 10.5% each with them, and 6.8 to 8.0% without (three alternating pairs, on a machine with other load).

## What went wrong

- **A guard for saturation.** The old rule drained no server in a saturated cluster, and I kept that. A slow server saturates the cluster by itself, and the state lasts, so the next fault went undetected for 10 s. The clean links are the better guard.
- **A server that reached its peers but hardly etcd** lost its shards, but kept its workers and passed `/readyz`. A process that finds itself silent is now slow.
- **Blocking reloads on a partitioned server** ended only for its own shards. The others waited 3 to 4 s for a stream's timeout.
- **The first run on separate machines** had 18 of 20 faults within 2.4 s. The other two:
  - Behind a link of 20 Mbit/s, the accusations took 2 s to reach the slow server, and a source took 3,494 ms. A server whose links are all bad, and that hears no peer say the same, now blames itself.
  - A follower's one-way partition stopped etcd for 8 s, with 12,548 violations. The stall ended with the removal of that member's vote. By reading: etcd waits for a removed peer's stream writers inside its apply loop,
    and a writer with a full socket waited 5 s, and then again for TLS's closing alert. Such a write now fails for good after 0.5 s. A test covers the write; the stall itself was not reproduced.
- **In that run,** loading the shards of a paused leader took up to 1.3 s, probably because reads tried its member first. They now try a slow member last.
- **Busy links drained servers in turn.** Eight servers behind links at 60 to 75% of their rate, on a starved machine, had 32 to 47 changes of slowness a minute: "clean" meant 2 s without a late probe, and bursts left such pauses.
  It now means 10 s, and a server blames itself only while its peers' links are clean. Six simulated servers with bursts that delay sources by 1 s had 2 to 5 accusations a minute before (three runs, one with drains), and one in six runs after, with no drain.
  The real links were not measured again. At first that blinded a cluster of three for 10 s after each fault, which random schedules showed; the late probes of a slow server no longer count.

## The rules as built

Each server rewrites its record every 200 ms. It is not live once another server has committed heartbeats for 1 s after its last one.
No timer is involved, so an election or a pause of the observer never marks a peer as failed. A server reports that it has no quorum after 2.5 s without a commit,
or after 0.5 s if it also hears no other server. If two processes run under one name, the older one fails.

Each server also probes up to four neighbors, and a member the other members, every 50 ms. A probe is late after 150 ms, which one lost packet exceeds.
A server accuses a peer after three late probes in 2 s, if most of its other links had none for 10 s, or once every probe for 1 s was late. One bad link drains no server.

A server with two accusers, or whose links alone are all bad, is **slow**, usually half a second after its fault began. The others take its shards and the etcd leadership at once, and send it no copies.
It closes its workers' sessions, answers viewers and `/readyz` with 503, but still accepts sources. It returns about 5 s after the last late probe; each immediate relapse doubles the wait, up to 100 s.
**The round trip between servers must stay below 150 ms.**

## Results on separate machines

Five clusters of release 0.3.0 each ran `steady.yaml` at its full 3,000 channels and 5,000 workers through the same 22 random faults, 22 s apart and 2 to 10 s long.
Each had five servers with TLS and default settings, on separate 8-core VMs joined by a user-space tunnel (about 3 ms round trip).
Payloads were scaled to 0.005, timers stood in for encoders, and 0.25% of the viewers were played.

The 110 faults violated no promise, and only the slow link stalled a viewer; its row is from a later build. One 160p30 entry of 1.8 million became a gap on a channel whose owner had not failed. These are the worst of ten faults of each kind:

| Fault of one server | Slowest source, s | The same if it leads etcd | 720p60 entries missed or shed |
| --- | --- | --- | --- |
| None | 0.4 | | 0 |
| Power loss, with resets; silent | 1.4; 1.8 | 1.6; 1.5 | 1; 4 |
| Crash and empty disk | 1.2 | 1.2 | 0 |
| Pause | 1.5 | 1.6 | 2 |
| Partition from everything; from the servers; one-way | 1.6; 1.5; 1.6 | 1.9; 1.7; 1.9 | 2; 1; 2 |
| 300 ms of delay | 1.5 | 1.8 | 4 |
| 15% packet loss | 1.3 | 1.1 | 5 |
| 30 disk operations a second | 0.6 | 2.8 | 5 |
| Link of 20 Mbit/s (18 faults in a separate run) | 4.1 | 4.4 | 75 |

A source's time includes the 1 s after which its publisher tries another server. The last row was measured before a slow server reset its viewers' connections; four faults with that reset had sources within 1.9 s and appends within 5.9 s.

Everything but the link of 20 Mbit/s stayed within 2.8 s. The etcd stall did not recur in ten one-way partitions.
Before one slow disk, the leader could not be placed, so only two of those three faults are known to have hit it.

| Link of 20 Mbit/s | Faults | Slowest source, ms: least, median, most | Appends at most, s | Clusters with stalls |
| --- | --- | --- | --- | --- |
| A slow server fails `/readyz` | 10 | 2,073, 2,580, 6,524 | 10.4 | 2 of 5 |
| It also refuses viewers, and ends their reloads | 18 | 1,762, 3,360, 4,374 | 8.3 | 0 of 3 |

The targets of 3 s and 8 s are missed. The change cut the tail and the stalls, and the median got worse; the runs had different targets and machines, and did not alternate.
In the two worst cases the shards had moved within 1 s, and all late listings were seen at one instant. I infer that their reloads waited on connections in backoff, while the load tool's probes timed out
and it kept the server because other responses still trickled in. The next thing to try is to reset the viewers' connections, which also discards the queued responses.

A peer that answers no probe in time is accused also beside a link that is not clean. With a wait of 2 s for that, 4 of 28 runs of its test had a 160p30 gap. With 1 s none of 60 had, and the simulated busy links still drained no server.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

### Resetting the viewers

With a link of 20 Mbit/s, the clients' histories showed that the sources had been acknowledged within 1.3 to 2.5 s, and only their listing was seen later.
A slow server now closes its viewers' connections with `SO_LINGER` 0, so the kernel drops what they have yet to send. Four faults per build, on the same machines, one run each:

| Link of 20 Mbit/s | Slowest source of each fault, s | Appends at most, s | 720p60 entries missed at most |
| --- | --- | --- | --- |
| Refusing viewers | 2.7, 3.3, 2.4, 3.7 | 7.7 | 46 |
| Resetting them | 1.9, 1.6, 1.5, 1.8 | 5.9 | 3 |

That run's faults were declared about a second late, so one source of 2.2 s in the first fault was counted before it.
The first version reset every connection that had ever carried a viewer. A load balancer reuses connections, and an independent check lost three of three HTTP broadcasts that way. A connection with another request in progress is now spared.

### A leader's slow disk

The leader used to hand over its role itself, after three slow probes of its disk. That transfer waits for the same disk, several times.

| 30 operations a second | Slowest source of each fault, s |
| --- | --- |
| Three probes, 0.5 s apart, then a transfer | 2.6, 2.0 |
| Slow probes for 0.5 s in a row, then a transfer | 2.4, 2.3: no gain |
| **A probe counts while it is still waiting, and a follower campaigns** | Eight faults: 1.1 to 2.5, median 1.6 |

So there is now one way to replace a slow leader.

### A shortcut that stays

A server that hears no peer gives up its quorum after 0.5 s. Blaming itself covers that case too, half a second later, so I tried to remove the rule.
In virtual time (40 channels, four kinds of partition, four runs each) the slowest source stayed at 1.1 s, but appends were over 5.05 s apart in eight runs instead of four.

### Five clusters at peak

The final build, five clusters side by side. The 22nd fault, a power loss of the leader with resets, came after the load had ended, so there were 105.
Two clusters were invalid, with 11% and up to 35% of steal. They had 1 and 166 `result_delayed`, and 1 and 10 gaps in 160p30 on healthy owners. The violations that the reports list, and the source of 4.5 s, came before the first fault.
A valid cluster's slowest source without a fault, 2.2 s, is from that period too. From the first fault on, all five stayed within 2.8 s per source and 6.8 s between appends, and no viewer stalled.

One valid cluster had a 160p30 gap on a healthy owner. It is probably from the silent power loss of the leader with the source of 2.7 s: during the takeover a second, healthy server missed its probes and was drained.
That also happened once after a slow disk. I suspect the two processors that a server now keeps at 1.3 busy cores, but did not test it.

Two earlier runs of one cluster had no violation, stall or such gap: 22 faults within 2.1 s, and six slow links and disks within 2.9 s.
In the latter, a leader took 5.5 s to find itself slow. I inferred that two accusations never arrived together, so one now suffices for a server whose own links are bad.
