# Uneven pools

Cells are `capacity_share` from `sparecast sim --scale 0.2`, seed 1, unless marked.

## The problem

`uneven-pool` had 0.92, and pools with many slow workers less. A trace of every attempt divided the lost points of `uneven-pool`:

| Slices and repeated decoding | Idle | Cancelled attempts | On lost workers | Other |
| --- | --- | --- | --- | --- |
| 4.3 | 1.9 | 0.7 | 0.5 | 0.4 |

1. **Every worker took the earliest deadline.** A slow one cut a long GOP or a whole ladder into quarters, while a fast one took a shed ladder that anybody finishes whole.
2. **A new or moved worker was assumed to be typical.** A slow one got a bundle twice too long, and its first slice was an eighth that made the rest decode twice.
3. **A late fetch read as a slow encode**, because the attempt's clock began at the predicted start. Thin links had 5 to 6% of their time cancelled.

## Each change

Each column adds one change. The pools are in `scenarios/uneven/`.

| Pool | Before | An estimate per pool | A late start is no slowdown | Choice among 8 segments | The same, by comparative advantage |
| --- | --- | --- | --- | --- | --- |
| `uneven-pool` | 0.920 | 0.930 | 0.937 | 0.951 | 0.950 |
| `wide` | 0.957 | 0.956 | 0.956 | 0.976 | 0.981 |
| `bimodal` | 0.865 | 0.885 | 0.887 | 0.919 | 0.908 |
| `thin-links` | 0.945 | 0.948 | 0.969 | 0.976 | 0.975 |
| `very-slow` | 0.903 | 0.904 | 0.903 | 0.921 | 0.929 |
| `slow-joins` | 0.965 | 0.984 | 0.988 | 0.989 | 0.989 |
| `mixed-gops` | 0.945 | 0.950 | 0.951 | 0.979 | 0.978 |
| `deep-shortfall` | 0.930 | 0.927 | 0.944 | 0.981 | 0.975 |
| `far` | 0.892 | 0.893 | 0.935 | 0.948 | 0.948 |

The last column subtracts the waste that a typical worker would have, so that fast workers prefer hard segments. It doubles the sizings and gains nothing in sum, so it was dropped.
The [budget's changes](storms.md) add 1.5 points in `uneven-pool`. Assigning 1.5 fetch times ahead instead of one, with a larger margin, took `far` from 0.943 to 0.954 (scale 0.1); only the factor was kept.

Without gain: 16 candidates; half the `delay_cost`; adding the cost of delay to a candidate's waste, which lost a point.

## What went wrong

- Ignoring a late start altogether let workers with false slots hide the lowest rendition in their queues: 3 gaps in each of three runs. A start that is over 0.5 s late is now expected to take three times that excess more.
- That rule made a pool behind one full link repeat its fetches: 25 to 50 gaps in 160p30 instead of about 8. A [congestion](bounded-matching.md#congestion) now suspends it.

## Slow workers that did harm

Adding 400 slots of speed 0.03 or 0.15 to 300 of speed 1 made 2 to 15% of the entries miss for long after.

- **Idle slow workers hid the backlog**, which lifted the limit on waste, and made every lowest rendition look worth a hedge. Both now go by capacity.
- **A pool of unknown speed counted as typical.** It is now no capacity, its workers get one attempt each, and an aborted attempt measures it.
- **A slow worker's slice can cost the others more than it saves.** It may now cause at most 0.4 of its useful work: `very-slow` went from 0.927 to 0.937, and `bimodal` from 0.913 to 0.931 (scale 0.1). At 0.25 `bimodal` fell to 0.77.
- **Moves sorted the workers**, because idle ones drain first. A server with only slow ones cannot take a late job. Moving both kinds in proportion took three bad seeds of `bimodal` from 0.89 to 0.93.

Over three seeds, 720p60 then had 3,498 segments without the slow workers, and 3,507, 3,810 and 5,647 with speeds of 0.03, 0.15 and 0.4. The lower renditions lost up to 5 of 6,287 entries.

## The limit

On real servers `uneven-pool` had 0.933 / 0.013, in one run at scale 0.06 without TLS, on two vCPUs. The difference from the simulator was not traced.

`bimodal` and `very-slow` stay at 0.93 to 0.94. Their slow cores finish a quarter of a ladder before the deadline, or less, and with keyframes every 2 s most such slices decode frames again.
A longer deadline would delay every viewer.
