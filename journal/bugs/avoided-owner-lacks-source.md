# On a full link, writes avoided the server that needed the source

**Found by** a model that traced the gaps that remained after [slow reads could finish](progressing-transfer-restarts.md).

**How it showed.** In `TestSaturatedLinkShedsRenditions`, owners read up to 8% of their sources from peers, in up to 4.2 s of a job's 5.5 s.

**Cause.** On a full link one write in twenty is late by chance, and its peer is then avoided for 1 to 4 s. If that is the owner, it must read every source of those seconds.
The reads share a connection that has been idle, to which BBR gave 11 Mbit/s in one sample, beside 30 to 34 for the writes. Late reads caused further avoidance.
Hedges that finished before the owner's copy explained only 1 to 3 reads per run.

**Fix.** An owner that is avoided only for late requests gets a third put. The write does not wait for it, and withdraws it from the queues when it ends.
The fetch of an input ends when the put of that object arrives. An owner with late probes, or in the zone of another copy, gets none.

These runs are the first 72 s of the test, two or three at once on five cores of a shared machine.

| Code | Runs | Inputs read from peers | Of them over 1 s | Least time left for a 160p30 result, s |
| --- | --- | --- | --- | --- |
| 787aba8 | 1 | 46 | 10 | 1.0 |
| Reads continue | 4 | 35 to 88 | 12 to 61 | Two gaps; 0.5; 1.1; 1.6 |
| Also fewer hedges of reads | 3 | 29 to 74 | 4 to 29 | 0.9; 1.4; 1.8 |
| With both, the owner is never avoided | 3 | 0 to 1 | 0 | 1.8 to 1.9 |
| **With both, a third put** | 6 | 3 to 7 | 0 | 1.4 to 2.1 |

Never avoiding the owner was rejected: with its disk hung, every source would wait for a hedge.

**Cost.** 2 to 4% of the sources had a third put in these runs. It replaces a read on the link, but can take disk space.

**Test.** `TestAvoidedOwnerGetsItsInputFromTheWrite`, which fails without either part of the fix.
