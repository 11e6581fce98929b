# The survivors of a failure at the highest admitted load

## Problem

Three servers of one core admit channels up to 0.533 of a core each, so two survivors carry 0.8. In release 0.3.1 they then fell behind and stayed behind.

## What saturates them

With [bounded matching](scheduling.md) alone, a run at 0.55 still had 1,491 late sources. A later profile was flat: TLS handshakes took 13 to 18%, and no other part stood out.
The cores are full from the takeover on, clients hedge and reconnect, and shedding began only 4 to 6 s later, when etcd had begun to starve.

| Change | Reason |
| --- | --- |
| Repair keeps to its budget while the cores are 85% busy. | It yielded only to a write latency of 250 ms, when the retries had begun. |
| A congested server whose channels need over 75% of its cores sheds after 0.75 s instead of 2 s. | The 2 s are for a burst, which such a server cannot work off. |
| A server with over 75% has no room for another's shards. | One survivor lowered its weight during the takeover, although the other was as full. |

**None was measured by itself.** The comparison made for the first failed in its harness. The runs below also include the pacing of handshakes.

## Runs

Five clusters side by side on an idle VM with 32 AMD EPYC vCPUs, three rounds, alternating. TLS, default settings, payload scale 0.01. They were offered 1,100 to 1,300 channels, and admitted up to 1,249, at 0.47 to 0.57 of a core.
One server lost power at second 80, before the stores held a whole retention, and the load ended at second 108. A run passes if no source takes over 8 s.

| Commit | Passed | Failed |
| --- | --- | --- |
| 5d09251 | 1 of 10; the first round was invalid, because the host withheld CPU time | 658 to 2,703 late sources, the slowest 13 to 25 s |
| 2ea5cec | 10 of 15, the slowest source 2.2 to 8.0 s | Four with 3 to 8 late sources of at most 9.8 s, and under 2 s from second 96 on. **One collapsed**: 2,172 late sources, the slowest 22 s. |

That missed the target of ten in ten. The passing runs also had up to 753 gaps in 160p30.
The collapse was not traced. It was one of two runs in which a survivor lowered its weight; the other passed.

`TestSurvivorsCarryTheHighestAdmittedLoad` ran once, at 0d0af44, on a machine that other work kept busy and that admitted only about 610 channels. It collapsed too, with 2,137 late sources.

## What the sources waited for

CPU profiles and goroutine dumps of survivors, every 3 s after the loss, and counts of the workers' connections:

| Finding | Change (a09f16e) |
| --- | --- |
| A survivor [took itself for isolated](bugs/survivor-isolates-itself.md) for 0.1 s, and dropped all workers. | No early loss of the quorum without CPU headroom, or on a loaded server within 3 s of an accusation. The request gate starts at that accusation. |
| Six classes started requests at equal rates. 474 sources waited for a core. | Lower classes yield for more rounds of the Go scheduler. |
| Handshakes took 17% of the CPU time, and 1,841 waited in one queue without a timeout. | Workers mark theirs by ALPN, and have their own rate and a slower queue. Both queues time out. |
| Probes for workers' hedges opened 1,170 of 2,657 connections in 4 s. | The server forbids hedges while all lack CPU time. |
| A publisher repeated a refused hedge after 25 to 400 ms, and the refusal closes its connection. | The delay doubles from 0.5 s. |
| The line took up to 20 s to reach 360p30 on full cores. | A survivor with full cores sheds at a wait of 50 ms. |
| The survivor that had loaded its shards first lowered its weight. | A server reports no pressure during a takeover. |

The changes were measured in steps, **not each by itself**. A limit of 32 queued handshakes was dropped for the timeout: it also delayed bursts on idle cores.

## Runs of the changes

Two clusters side by side on ten vCPUs of a VM whose other 22 were busy. 1,000 to 1,400 channels were offered at once. The fault came at second 20 to 45, and the load ended 24 s later, unless stated.
A star marks a run whose load tool fell behind. Each entry is the CPU usage before the fault, the late sources and the slowest source.

| Build | Runs |
| --- | --- |
| Before | 0.55: 0, 6.3 s. 0.66*: 1,163, 21.7 s. 0.69*: 817, 33.5 s. 0.73*: 24, 15.9 s. Two more were overloaded before the fault, and their harness failed. |
| Queues, publishers' hedges, weight | 0.62: 0, 3.7 s. 0.62*: 136, 11.1 s (false isolation). 0.75*: 0, 6.0 s. 0.80*: 1,526, 24.5 s. |
| No isolation without headroom | 0.59: 0, 6.1 s. 0.61*: 2, 9.1 s. |
| Earlier shedding | 0.55: 0, 2.4 s. 0.53: 0, 4.3 s. |
| Workers' hedges forbidden | 0.64: 0, 2.5 s. 0.63: 0, 1.9 s. |
| The same without earlier shedding | 0.64*: 308, 11.1 s (false isolation before any busy sample). 0.80*: 0, 4.8 s. |
| Gate and no isolation from the accusation on | 0.63: 0, 2.2 s. 0.62: 0, 2.5 s. |
| **a09f16e** | **12 of 12 without a late source**; see below. |

| Fault at second | Channels | Usage | Slowest source | Gaps in 160p30 | Other violations |
| --- | --- | --- | --- | --- | --- |
| 20 | 1,218 | 0.60 | 1.7 s | 0 | |
| 20 | 1,194 | 0.53 | 3.1 s | 7 | |
| 124, of 180 | 1,204 | 0.58 | 4.0 s | 46 | 2 `object_unread` |
| 40 | 1,220 | 0.57 | 4.0 s | 38 | |
| 40 | 1,202 | 0.56 | 2.7 s | 13 | 7 `result_delayed` |
| 40 | 1,230 | 0.54 | 1.8 s | 15 | |
| 40 | 1,214 | 0.53 | 3.3 s | 4 | |
| 40 | 1,207 | 0.58 | 2.9 s | 32 | |
| 45 | 1,243 | 0.62 | 4.5 s | 139 | |
| 45 | 1,194 | 0.58 | 5.1 s | 485 | 2,052 `append_late`, 273 `entry_late`, 1,208 `result_delayed` |
| 45 | 1,214 | 0.53 | 2.2 s | 7 | |
| 45 | 1,229 | 0.55 | 2.3 s | 3 | |

Only one of these had a whole retention to repair. The last three also recorded a history.

`TestSurvivorsCarryTheHighestAdmittedLoad` ran once at a09f16e, beside another cluster, and **failed**: 124 of the last 5,172 entries of 160p30 were gaps.
It had no `source_late`, but its slowest source took 10.9 s. That was not traced.

## Open

[Later work](survivor-retries.md) traced the first two, and changed the queues.
None of these has an expected-failure test, because no load is known at which one fails reliably.

- A survivor can stay saturated for 20 s, and its viewers then wait. In the run with 2,052 `append_late`, 3,776 fetches from one survivor got no response; those examined had timed out after 10 s. That probably explains the single `object_unread` of other runs too.
- In the long run, at 0.58, up to 42% of the higher renditions were missed rather than shed, in waves until its end. The likely cause is a saturation signal that comes and goes: it gives up jobs, but moves no line.
- A mass start is still admitted by estimates, at 0.53 to 0.63 of a core in these runs, and up to 0.87 on a contended host.
