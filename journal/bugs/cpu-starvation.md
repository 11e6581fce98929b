# A short lack of CPU time collapses the cluster

**Found by** the load runs in [admission](../admission.md#the-flood-reproduced) and [scaling](../scaling.md), and reproduced by a model.

**How it showed.** Three servers with one core each ran `broadcast-flood.yaml --tls --scale 0.75 --payload-scale 0.01`, which passes. With two busy loops on each core for 8 s, they lost the quorum and were late for half a minute.
With the loops on one core only, the slow verdict went from server to server, and at times one owned all shards.

**Cause.** Goroutines have no priorities. Each step of a heartbeat, a probe or a commit waited behind the whole backlog of requests. Without a quorum every client retried, and handshakes then took a fifth of the cores.
Nothing shed in time, because only write latency counted as saturation.

**Fix.**

- On a busy machine a request starts only after a yield to the runnable goroutines, one per class and core at a time. The backlog waits outside the run queue, where it can be measured.
- That wait adds to the write latency, so hedges are refused, jobs are given up and renditions are shed. It also refuses starts.
- Probes no longer wait, so a server whose queue is due to other processes fails them, and hands over its shards.
- A server takes shards from a healthy owner only within its CPU limit.

These are single runs on a shared host whose speed varied by a factor of two. The faults were not declared to the checker, so it made no allowance for a takeover.

| Busy loops | Build | Violations | Of them `source_late` | Slowest source, s | 160p30 gaps | `capacity_share` |
| --- | --- | --- | --- | --- | --- | --- |
| All cores, 8 s, in the flood | Before, two runs | 8,772; 8,429 | 880; 835 | 25.2; 24.1 | 6,956; 5,051 | 0.08; 0.15 |
| | After | 320 | 0 | 7.6 | 443 | 0.40 |
| | After, on a host at half speed | 13,049 | 1,351 | 33.2 | 5,553 | 0.05 |
| One core, 24 s, 1,125 channels, no flood | Before | 160 | 0 | 4.4 | 10 | 0.81 |
| | After | 11 | 0 | 1.2 | 22 | 0.49 |
| One core, 24 s, in the flood | Before, two runs | 21,271; 27,862 | 774; 1,422 | 24.7; 25.9 | 2,599; 4,272 | 0.28; 0.01 |
| | After, without [the takeover's fix](takeover-admits-flood.md) | 36,762 | 4,142 | 33.3 | 7,950 | 0.15 |
| | After, on a host at half speed | 8,266 | 1,035 | 28.8 | 3,076 | 0.06 |
| | After, also with a queue for starts, two runs | 2; 22,567 | 0; 2,091 | 4.6; 27.6 | 135; 6,404 | 0.14; 0.01 |

In every run with late sources the load tool's timers were 1 to 4 s late too. That may be the cause or the effect; the runs count as failures.
"Half speed" means that the same 450 channels took 0.55 cores per server before any fault, instead of 0.25 to 0.3.

**What failed.**

- The Go runtime's mean scheduling latency as the only signal. The quorum was gone at a mean of 20 to 40 ms, before any response: 28,360 violations.
- The queues without the failed probes. The starved server looked healthy and kept its shards, with waits of 12 s: 18,241 violations.
- Scaling the viewers' guaranteed share by the available cores. A busy loop never leaves idle time, so viewers stayed at that floor: 4,830 violations instead of 11.
- Letting a publisher's losing attempts finish, so that their connections stay open, and then also exempting HTTP/2 handshakes from the limit.
  The test below failed in all three runs. With both changes, sources took up to 27 s, against 29 s without them.

**Cost.** Shedding starts sooner and lasts for up to 40 s; see `capacity_share`. A request on a busy machine yields once more; that was not measured.

**Open after that fix.** Starvation during a flood still made sources late in three of five runs with the takeover's fix or on all cores. I infer that on servers of one core the refused publishers and their viewers use the room for a failure.
One cause has since been fixed: [the flood was admitted after the starvation](outage-admits-flood.md). With that, and the load tool on its own cores, a run at half scale no longer collapsed, but sources saved up to 12 s after the loops were still seen late.
In that time thousands of playlist requests per second got no response; I infer that their new connections waited for the limit on handshakes.
The test itself still collapses on four cores. There the load tool takes 1.8 cores, partly from the servers, and a third of that is TLS handshakes. About every upload had a canceled attempt, which closes its connection.
A mass start on too few cores does not recover while the load lasts: `zombies --scale 1.8` needs 21 cores with its load tool, and collapsed on 16. Each server counted all 16 as its own,
admission measures what others take only after 12 s, and a live channel is never dropped.
The other cases still have late appends. RTMP and SRT streams do not pass the queues, and shards are still placed by count.

**Second attempt,** with `benchmarks/recovery/run.sh` and the test's load. The host was shared and busy, and these are single runs.

In every profile after the loops, TLS handshakes took 20 to 30% of the cores. In one run 10,000 of them stood in the queue for the cores, for longer than the clients' timeout, so no reader connected again.

| Handshakes | Ten cores, flood and loops | Three cores with the load tool, scale 0.6: sources saved from 20 to 24 s, of 270 live |
| --- | --- | --- |
| As before | Passed once; once on time after 12 s, with a relapse; once not within 36 s | 280; release 0.3.1 had 320 |
| Also skipping abandoned ones | Never recovered | |
| Newest first, at most 2,048 waiting (ba4229b) | Never, twice. Refusals beyond that limit took more than the handshakes. | |
| Newest first in the listener, 40% of the cores (db4934f) | Never. Saves resumed at once, but readers were 30 s late. | 79; 89 |
| The same with 20% | | 200; 113 beside stray busy loops |

None helped, and the last two hurt the flood itself, so they are reverted. What stays: workers reuse their connections for joins, and the lowest rendition has its own queue. Neither was measured alone.
Without a flood, on the three cores, today's code had sources on time 2 s after the loops and the ladder back after 26 s. Another run, beside builds on the same cores, never recovered.
The listener's stack had 4 and 17 s, and release 0.3.1 had 8 and 37 s.
In the last run on ten cores, about 30 slow verdicts went round the saturated servers in 35 s. Each makes a third of the clients connect again; I infer that this sustains the overload. That is the next thing to try.

**Third attempt, which fixed the flood.** The queues gave every class a rate, and their yields kept Go from polling the network. [One queue in a strict order](../essential-first.md) replaced them.
Sources that were saved 8 s or more after the loops took up to 2.2 and 5.9 s with ten cores, and 7.6 s where the load tool shared five with the servers. Before, they took 12 to 25 s in each of four runs.
During the loops a server has a seventh of a core, in which not even the sources fit, so those are still late. A mass start on shared cores is still admitted by estimates.

**Open.** Where the load tool shared four cores with the three servers, sources were 20 s late until the end of the test, 28 s after the loops, in 2 of 2 runs. On eight cores, 2 of 2 passed. Nobody has measured whether the servers then had enough CPU time for their sources.

**Tests.** `TestBacklogStaysOutOfTheRunQueue`, `TestStandingCPUQueueRefusesAndSheds`, `TestServerWithoutSpareCPUTakesOnlyOrphanedShards`, and `TestFloodedServersRecoverFromCPUStarvation` in `make test-overload`.
