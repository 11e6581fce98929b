# The delay of a source through a failure

## Problem

At peak counts a server's failure delayed sources by up to 2.7 s, and no run said which fault did. A cluster without CPU time also made its own load:
lateness closed connections, and each new one cost a TLS handshake.

`benchmarks/failover/run.sh` runs each fault on a new cluster of three, with TLS and 1% of the bytes. All machines are AMD EPYC VMs.

- **Full:** 3,000 channels and 5,000 workers, five vCPUs per server and 17 for the load tool.
- **Fifth:** a fifth of those counts, four vCPUs for all servers and three for the load tool, on a VM that other work kept busy.

"Before" is fa9a21ab, which has the servers of 70a3d63d. Old and new runs did not alternate, and the new builds include other changes of that day, such as [the order of requests](essential-first.md).

## Where the time went

Seconds after the fault of the etcd leader, at a fifth. They are from the clients' histories and the servers' logs, one run each.

| Step | Timer or cause | Crash, before | Pause, before | Pause, after |
| --- | --- | --- | --- | --- |
| Second accusation | Three failed probes if the other link is clean, otherwise 0.6 s of silence | 0.5 | 0.6 | 0.6 |
| New leader | A campaign at the next tick, or Raft's own timeout | 0.5 | 0.7 to 0.8 | 0.6 |
| Last shard loaded | Calls that the old leader had lost waited for their hedge, 0.3 s for a log. Then they avoided the local member. | 0.8 | 1.3 | 0.8 |
| The publisher tries another server | A broken connection, or `progressTimeout` | 0.05 | 1.0 after its upload | 0.5 |
| That server has the body | A handshake, beside those of all displaced workers | +0.05 | +0.6 | +0.2 to 0.45, for the verdict and the query |
| Acknowledged | Two copies and a commit | 1.0 | +0.4 | +0.05 to 0.2 |
| **Slowest source** | | **1.1** | **2.1** | **1.0** |

A partition looked like a pause. A profile in steps of 0.25 s showed both sides without idle time from 1.25 to 1.75 s, when the workers left the paused server.
Handshakes took a quarter of the servers' CPU time then, and a third of the load tool's.

The limit is now the 0.6 s of silence, a claim and a commit: about 0.75 s. For a crash it is about 0.3 s.

## Changes

| Change | Replaces |
| --- | --- |
| A publisher asks with `HEAD` after 0.5 s. The server holds that for 0.5 s, or until the upload can only be on a failed server. | A refused upload, which closes an HTTP/1.1 connection, and the later hedges of a publisher that had been refused |
| A losing attempt that only awaits its response runs on for 4 s. A first segment does not, because it can take over while its client is connected. | Its cancellation |
| Publishers and workers keep an idle connection to their next server, from 3 to 13 s after they arrive, unless the cluster is late. A server names each worker's successor, and a drain sends it there. | Handshakes during the takeover |
| A worker joins another server before it leaves a silent one, and stays if that answers first. It keeps its idle connections, and repeats a small upload without `Expect`. | Closing everything after 1.5 s |
| A drain releases its workers in eight steps within 0.8 s. | One step |
| etcd's calls are repeated when the local member learns of a new leader, and an election penalizes no member. | |
| A server takes all its processors when another stops being eligible. | A doubling per 0.2 s |
| A peer whose connections fail at once is accused whatever the other links do. | 0.6 s of silence, under load |
| While it hears most members and nobody accuses it, a server keeps its quorum for 10 s without a commit. | 2.5 s, after which it released all shards and workers |
| Only two peers that fall silent at one time and in one way end the quorum after 0.5 s. | A guard of 3 s after each accusation |
| A lack of CPU time counts for 2 s, and a server that shares it with its neighbors confirms no single accusation. | |
| The systemd unit has `CPUWeight=1000`. | |

Most were **not measured apart**. The first six rows, without the rule about penalties, took a pause of the leader from 2.1 and 1.6 s to 1.2 and 1.7 s.
That rule and the processors took it to 1.0 s. The drain's steps and the CPU weight have no measurement of their own.

## Results

The slowest source during the fault, in seconds. These are all runs of the final builds, and none had a violation or a stall.

| Fault | Full, before | Full, after | Fifth, before | Fifth, after |
| --- | --- | --- | --- | --- |
| Crash of the leader | **2.75**, 8 gaps in 160p30 | 0.83, 0.99 | 1.12 | 0.49 |
| Pause of the leader | **1.89** | 0.96 | **2.07, 1.61** | 1.04 |
| Partition of the leader | **2.01** | 0.96, **1.60** | **1.93** | **1.72**, 1.31, **1.56** |
| Lost disk of the leader | | | | 0.48 |
| Restart of the leader | 0.69 | 0.37 | 0.51 | 0.45 |
| Crash of a follower | 1.26 | | | 0.44 |
| Pause of a follower | **1.77** | 1.11 | 1.27 | 0.91 |
| Partition of a follower | **1.98** | | **1.93** | 1.07; 1.37 at its end |
| Lost disk of a follower | 1.27 | | | 0.53 |
| Restart of a follower | | | | 0.44 |

"Full, after" is 8de97ea2 for the second values and the follower, and otherwise 44ca1da0, which lacks the last five rows of the changes.
In a run with a partition, all traffic between servers passes the load tool's proxy. At a fifth, its timers were 0.3 to 0.6 s late in those runs.
**A partition of the leader still misses 1.5 s** in three of these five runs. The isolated server releases all its workers at 0.6 s, so their joins and transfers coincide with the takeover and the hedges.
I infer that this and the proxy explain it. In the slowest run the queries were answered after 0.7 s; the one at full counts was not traced.

### Survivors at half of their CPU time

`benchmarks/survivors/starve.sh` with 1,000 channels, a crash, and a quota of one core per server; one run each. Temporary counters had the connections that workers and publishers opened in 15 s.

| | Before | After |
| --- | --- | --- |
| Slowest source, s; gaps in 160p30; slow verdicts | 2.4; 487; 0 | 1.5; 7; 0 |
| Joins | 1,440 | 582 |
| Transfers of displaced workers | 2,616 | 1,082 |
| Transfers of other workers | 3,083 | 696 |
| Workers' hedges, thumbnails and idle connections | 663 | 147 |
| Publishers | 670 | 276, most of them idle ones after 7 s |
| **Per displaced client** | **9.4** | **3.1** |

**That misses the target of 1.2.** With idle cores it was about 1.5 in the first 3 s. A worker's concurrent transfers each need an HTTP/1.1 connection, and a late response makes more of them concurrent.
A join that a full server refuses goes to a server without an idle connection.

With a flood and six busy loops per core (`benchmarks/recovery/run.sh both`), the slow verdicts fell from 6 to 0. Sources still took 21 s in that build, and recovered 13 s after the loops instead of 17 s. One run each.

## What failed, and what was not built

- The first rule for a crash counted any probe that failed before its timeout. A starved server fails its probes on purpose, so it was accused: 3 and 1 verdicts in that flood.
- HTTP/2 for workers' transfers would need one handshake per worker and server, which is the way to 1.2. It costs more CPU time per byte.
- A second idle connection per worker would save about one handshake each. At peak, two survivors would then need over 15,000 descriptors each.
- Nothing else protects etcd. Separate processes (`metadata_only`) were not measured.

## Costs

- 8,000 more idle connections at peak, and their handshakes within 13 s of a mass start. At 1,000 channels the largest server had 1,126 MB instead of 1,024, with the day's other changes.
- An idle connection that a firewall has dropped costs a client 1 s before it tries the third server.
- When etcd fails on all members but their probes pass, clients wait for their timeouts for 10 s instead of 2.5 s, and `/readyz` passes meanwhile.
- A server that probes no majority of the members, as in a large cluster, still gives up after 2.5 s.
