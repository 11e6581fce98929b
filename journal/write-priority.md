# Strict priority instead of a write gate and rationed hedges

## Problem

Sources, renditions, hedges and repair shared FIFO queues at each disk and on four streams per peer. To keep these short, release 0.2.3 had a gate with two adaptive windows,
three rules and two budgets for hedges, probe copies, and three ways to slow repair: about 15 tuning constants that had to agree. With many servers, three things also grew with their square:
the survey asked every server about every deficit, a read that waited 1 s asked every server, and each pair of servers had eight connections.

## Design

| Was | Is |
| --- | --- |
| The gate | One priority queue per disk and per peer. A put that has waited one segment duration is refused, and a completed write withdraws its queued puts. |
| Hedge rules and budgets | A write is late after four times the mean latency of its level. By Markov's inequality at most a quarter of the writes can be, at any load. The delay doubles with each hedge. |
| Probe copies and a suspect list | The cluster's [health signal](../internal/cluster/health). Only the highest level reports lateness, since the others may just be waiting their turn. |
| Repair's cost factors | The lowest level, and one target at a time. |
| A silent holder has no copy | Its copies are uncertain: counted, and asked about again. Before, busy links made queries time out, which started repairs of objects that had both copies. |
| Ask every server | The survey asks three, in the order of repair's rendezvous hash. A read asks 1, 2, 4 and so on in that order. |

## Measurements

Eight servers in network namespaces on four cores, each behind a `tbf` link of 125 Mbit/s with a 30 ms queue, 128 channels at payload scale 0.1, no TLS. That has the timing of real bytes on 1.25 Gbit/s.
The links' outbound use was 57%, and so about 66% after one server was cut off at 28 s. Single runs.

| Repair | `capacity_share` | 720p60 missed or shed | Slowest source, s | Hedges per 100 copies |
| --- | --- | --- | --- | --- |
| To all servers at once, 4 MiB in progress | 0.59 | 692 | 3.3 | 4.4 |
| **To one server at a time** | 0.99 | 19 | 3.1 | 4.1 |
| Almost none (control) | 1.00 | 0 | 2.3 | 3.1 |

I expected a byte window to be enough. But TCP shares a link by flow, and priority within each peer's stream does nothing between peers: seven repair flows took most of the link, and the cluster shed for 30 s.

At 100 Mbit/s (77% before the loss, one link full) the first variant shed down to 360p30 and recovered, without a violation.

With the final code: a loss at 117 Mbit/s (69% after it) gave 0.94, with 75 entries of 720p60 missed and the slowest source at 2.4 s. One link cut to 2 Mbit/s, which is 20 at real sizes,
gave 0.99, 11 entries and 2.3 s. Neither had a violation or a gap in 160p30. This kernel has no `netem`, so packet loss ran only in virtual time.

## What failed or stays

- **Priority alone collapsed on full disk queues** (`TestMemoryStaysWithinItsLimit`): 8 of 15 sources a second were saved, with 82 late. One copy of a write was refused, the other was still written,
  and the quick refusals lowered the mean latency, so shedding stopped. The gate had hidden both. A put is now withdrawn at the peer too, and a failed write counts no completion; I did not measure the two apart.
- **On a saturated link, 160p30 had one or two gaps** whenever the limit probed upward, in three runs of three on cores with room. Giving up jobs at 250 ms instead of a threshold of its own, 500 ms,
  passed three of three, and failed one on overloaded cores.
- **Viewers' pacing, refused publisher hedges, giving up jobs and the saturation limit stay.** Their traffic is on clients' own connections, which no queue of this server orders. [Overload](overload.md) has their gains.
- **Three such clusters at once on a machine with load 100 collapsed without a fault.** Late probes made servers slow in turn, and each drain added repair. With idle cores it did not happen. An accusation now needs the other links to be clean; that was not rerun under the same load.
- **The simulated network of `test/virtual` cannot stand in for this.** It has no congestion window, so a link at 70% fills its 300 ms queue.
- Nothing here ran with 60 servers.
