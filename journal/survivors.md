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

The target of ten in ten is missed. The passing runs also had up to 753 gaps in 160p30.
The collapse was not traced. It was one of two runs in which a survivor lowered its weight; the other passed.

`TestSurvivorsCarryTheHighestAdmittedLoad` ran once, at 0d0af44, on a machine that other work kept busy and that admitted only about 610 channels. It collapsed too, with 2,137 late sources.

## Open

- The first 8 s after the takeover decide. Shedding at the takeover itself, from the predicted load, was not tried.
- A mass start is admitted by estimates. On a slow host it reached 0.70 to 0.83 of a core, which no survivor can carry.
