# Essential work first on a server without CPU time

## Problem

Sources, the lowest rendition and one cache's reads should never be late while they fit. [Three](overload.md) [series](survivors.md) of [patches](survivor-retries.md) had not achieved that,
and nobody knew whether they fitted. `benchmarks/survivors/starve.sh` halves the servers' CPU time with a cgroup quota for 20 s, and fails one of three 2 s into that. Its control has a ladder of one rendition.

All runs had TLS and 1% of the bytes, on AMD EPYC vCPUs. *Small* runs had one core per server and two for the load tool, two at a time, on a busy VM whose speed varied by a fifth.
*Full* runs had four cores per server on an idle VM. A segment costs half as much again on one core, so 500 channels there are about as tight as 3,000 on four.

| Release 0.4.0 (small: 70a3d63d), a crash | Control: violations, slowest source | Full ladder |
| --- | --- | --- |
| Small, 400 channels | 0, 0.9 s | 3,824, 21 s |
| Small, 500 | 0, 1.5 s | 4,761 and 4,704, 22 s |
| Small, 750 | 2,416, 19 s: **does not fit** | 10,411, 24 s |
| Full, 2,000 | 0, 1.0 s | 18,695, 19 s |
| Full, 3,000 | 0, 3.9 s | 18,370, 15 s |

## Where the time goes

Profiles of both survivors in one small run of 500 channels each, in percent of their CPU time. They computed until their quota ended, and waited for neither disk nor link.

| Seconds after the crash | Before: 0–5 | 5–10 | 10–15 | After: 0–5 | 5–10 | 10–15 |
| --- | --- | --- | --- | --- | --- | --- |
| TLS handshakes | 33 | 24 | 14 | 18 | 6 | 2 |
| HTTP outside the handlers | 25 | 32 | 53 | 22 | 18 | 21 |
| Garbage collection, runtime | 17 | 17 | 15 | 4 | 13 | 13 |
| Control streams, scheduler | 10 | 7 | 2 | 6 | 10 | 10 |
| Sources, transfers, reads | 8 | 9 | 9 | 23 | 18 | 16 |
| Store, repair, peers | 3 | 6 | 5 | 11 | 20 | 18 |
| etcd, shards | 4 | 4 | 4 | 16 | 16 | 20 |

| Phase, ms: median, 90%, 99%, last | Before | After | Limit |
| --- | --- | --- | --- |
| Save | 274, 1,416, 6,863, 7,921 | 96, 214, 505, 801 | One commit, 100 |
| Job in the queue | 8, 3,638, 4,920, 6,017 | 5, 13, 573, 983 | One tick, 10 |
| From the upload to the rendition's listing | 3,810, 5,078, 24,518, 25,921 | 3,805, 3,928, 4,516, 5,285 | 3,800 |
| Slowest source | 21,935 | 1,352 | The control's 900 to 1,500 |

Before, nothing was listed until the quota ended, and the time went into connections and retries. Now the last ones are those that wait for the takeover.

## Design

**One queue, in one order** (`ingest/admission/class.go`). A request starts at once while the current round has budget, 2 ms of estimated CPU time. The next round begins when a processor has run out of goroutines.
Go has no such hook, but its scheduler polls the network exactly then, so an eventfd serves as one. Commits, probes and peers never pass the gate, and wait for one round at most.
It needs no measurement, so it acts from the first request of a burst, and under a quota that the process does not know of. The former gate began at a busy share of 85%, and its `Gosched` loops kept the scheduler from polling.
Classes that anyone can send have a guaranteed share at their rank, and otherwise come last.

**One signal:** the age of the oldest waiting request, plus the write latency. It rises while nothing completes. It counts after 0.75 s, or after 2 s if the sources are aligned.

**Shedding in the servers' unit.** The limit is a share of the sheddable objects and bytes, and falls in proportion to the delay. Measured spare CPU time raises it again without a hold, [as far as it reaches](bugs/constant-cpu-shortage-flaps-ladder.md).

**Only the shard gives up a job,** and only one that the line has passed. Its entry is a missed one, listed when it is due. It cannot count as shed: a worker may have had the job, and the checker rightly refuses that.

Deleted: the rates of the classes, the three CPU pacers, `ActivateGate`, the survivors' two thresholds, `mustGiveUp`, `GivesUpProtectedJobs` and the drop in `AddJob`.

## Steps

Small runs of 500 channels with a crash, one each unless more are given. The steps add up; only the first was measured by itself. The host's noise exceeds the effect of most.

| Step | Violations | Slowest source, s | Gaps in 160p30 | Stalls |
| --- | --- | --- | --- | --- |
| Before | 4,761 | 21.9 | 508 | Most viewers |
| The gate alone | 8 | 7.4 | 603 | Some |
| The signal and the shedding | 3 | 4.8 | 594 | Some |
| Joins are refused behind handshakes; a higher transfer waits at most 1 s for its rank | 0 | 1.7 | 34 | None |
| The lowest rendition before the reads; restore by spare CPU time | 0 | 2.4 | 57 | None |
| A higher transfer's first 0.5 s is no signal | 0 | 2.3 | 52 | None |
| Handshakes after the transfers, and joins never refused (the latter rejected) | 0 | 3.9 | 264 | One |
| Fewer collections while starved; a smaller share for handshakes | 0 | 1.4 | 16 | None |
| Workers [connect in advance](failover-delay.md), and so join at once | 212; 0; 0 | 4.2; 3.0; 1.5 | 35; 156; 107 | In all |
| The waiting higher transfer passes the reads (rejected) | 0; 0 | 3.5; 1.3 | 129; 38 | In one |
| **A share of workers' handshakes before the reads** | 0 in seven | 1.4 to 3.7 | 0 to 52 | In three |
| The same with a restart | 0; 0; 150; 40; 332 | 1.7 to 4.1 | 2 to 16 | In two |
| Playlists before segments, with a restart (no clear gain; dropped) | 2; 0; 130 | 1.7 to 3.1 | 11 to 15 | In two |

Two restarts at earlier steps had 97 violations and none; answering woken reloads before other reads came between them. A crash with playlists first had none, but stalls.
The 212 violations began before the fault, in a run whose load tool was 0.8 s late. In most runs of the last rows, no segment that was saved 2 s or more after the fault missed a rendition; in the others, up to 23% did for 2 s more.

With 400 channels and the final code, three crashes had no violation, and three restarts 0, 7 and 6 `result_delayed`. None had a stall, or more than one gap in 160p30, and the slowest source took 0.9 to 2.1 s.

Strict priority has a cost of its own: a client whose request waits opens another connection. With handshakes above the higher renditions, and all of their wait as the signal, a crash *without* a quota had a `capacity_share` of 0.61, and 0.59 beside other work.
It was 0.92 and 0.92 in the next two steps, and then 1.00; before, 0.99, 1.00 and 0.93.

| Full runs of 44ca1da0, one each | Violations, stalls | Slowest source, s | Gaps in 160p30 | `capacity_share` |
| --- | --- | --- | --- | --- |
| 2,000 channels, crash | None | 1.0 | 2 | 0.90 |
| 2,000, restart | None | 0.5 | 0 | 1.00 |
| 3,000, crash | None | 1.3 | 14 | 0.20 |
| 3,000, crash, control | None | 0.8 | 0 | 1.00 |
| 3,000, crash, no quota; release 0.4.0 had 1.3 s and 0.996 | None | 0.6 | 0 | 1.00 |

With the final order, at 3,000 channels, a restart had no violation or stall (0.8 s, one gap, 0.42). **A crash failed on stalls:** no violation, but 3.2 s, 90 gaps in 160p30, and 0.14. That was not traced.
So the target of ten runs in ten is not met. These commits also have [cheaper requests](server-cost.md) and a [faster failover](failover-delay.md).

## Links

Twenty servers in virtual time, with the load of `fulllinks_test.go` from a mass start on. One loses power at second 28 of 48. Each cell has the violations, `capacity_share` and `missed_share`.

| Rule for a single saturated link | 70% full | 80% full |
| --- | --- | --- |
| Before: after 2 s, halve the pixels every 2 s | 0, 1.00, 0.004 | 0, 0.94, 0.045 |
| As for the cores | 0, 0.89, 0.014 | 0, 0.40, 0.001 |
| The same, and late probes on most links are a signal too | 0, 0.95, 0.024 | 0, 0.29, 0.155 |
| **After 0.75 s, but the line ignores the size of its delay, and jobs are given up after 2 s;** two seeds | 0, 0.99, 0.006 in both | 0, 0.65, 0.065; 5, 0.66, 0.064 |

So nearly full links had **not** gained, and at 80% the cluster shed far too much. [Smaller steps](link-steps.md) have since removed that; the 0.94 was a good run of a wide range. With two thirds of the needed bandwidth, `TestSaturatedLinkShedsRenditions` had 77 and 97 missed entries and no violation,
where [the first design](overload.md#what-each-change-gains) had 304.

## What stands in the way

- **The transition's debt.** Where the control leaves under about a tenth of the CPU time, the second before the line moves, the takeover and the handshakes leave a backlog of reads of 2 to 4 s. A crash excuses that delay; a restart does not.
  Control streams take a tenth of a survivor's time and pass no gate, although the lowest rendition needs few workers.
- **A link has no priorities, and no bound on the bytes in progress.** That bound was not built. The viewers' link pacer remains.
- **A small server sees a full link late.** In `TestSaturatedServersShedWithinTwoSeconds` a server may have no write for 2 s. Late probes showed the queue in time in two runs of three, but cost more at 80%.
- **Shared cores.** Three servers on three cores were offered 600 channels in low latency, and admitted about 420. No listing was late, but 18 objects were unread and viewers stalled throughout. Each server still counts all cores for 12 s.
- Streams of parts, RTMP, SRT and the recorder's uploads pass no gate. A running stream is not given up; its next segment follows the line.
