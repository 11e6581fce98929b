# One deadline per segment

## Problem

Results were listed at once. A rendition that was listed 0.3 s after its save then had only 3.8 s for its next segment, or the playlist would stand still for 8 s.
So each deadline depended on the previous append, and a successor had to date appends. That took six rules, two recovery modes, a delayed log truncation and a failure signal
([handover-deadlines.md](handover-deadlines.md), [short-segments.md](short-segments.md)). Appends were still 7.6 s apart, and 8.8 s through a server's fault. AVPlayer reports an error at 6 s.

## Design

An entry is listed between an offset and a timeout after its source's save. Appends are then at most 4 s + timeout - offset apart, whatever came before.
The source record stores the timeout, less the source's delay, so a successor needs only the date of the save.

| Where a result waits for the offset | Verdict |
| --- | --- |
| In the owner's memory, uncommitted | Not built. The worker's upload would stay open for 3.5 s, and a crash would lose every waiting result shortly before its deadline. |
| Committed, and revealed by the owner's clock | Not built. A successor cannot know what was revealed, so it must reveal everything: intervals of up to 9 s at each handover. |
| **Committed, and listed by a second record** | 11 bytes per segment, in a batch that is written anyway. |

The deadline now counts from the commit's confirmation, not from its start. That replaced the rule for slow commits.
One rule besides the deadline remains, because promise 3 requires it: in a burst, an open entry closes when a later result is due.

## What it gains by itself

`sim`, seed 1, with the scheduler of release 0.2.3. Each cell is `missed_share` / longest append interval in ms.

| Scenario | Before | Offset 3.7 s, timeout 7.2 s | Timeout 5.6 s |
| --- | --- | --- | --- |
| `steady` | 0.00002 / 7,616 | 0.00001 / 7,508 | 0.00044 / 5,935 |
| `lease-storm` | 0.00327 / 7,654 | 0.00296 / 7,547 | 0.00383 / 5,956 |
| `server-faults` | 0.00005 / 8,756 | 0.00003 / 7,511 | 0.00048 / 6,159 |

At the same interval, the single rule misses less, and needs no grace after a takeover. A shorter timeout needed shorter attempts.

## The trade-off

The same, with bundles and time slices. The last column is the least delay at which a viewer survives a missed deadline.

| Offset / timeout, s | `steady`: 720p60 p99, ms | `lease-storm` | `preempt-half` | `server-faults` | Its 160p30 gaps | Delay, s |
| --- | --- | --- | --- | --- | --- | --- |
| 3.7 / 7.5 | 4,505 | 0.00092 / 7,847 | 0 / 7,406 | 0 / 7,471 | 0 | 11.6 |
| 3.7 / 5.6 | 3,832 | 0.00135 / 5,947 | 0 / 5,801 | 0.00007 / 5,955 | 0 | 9.7 |
| 3.7 / 4.6 | 3,830 | 0.00168 / 4,941 | 0.00008 / 4,916 | 0.00045 / 5,596 | 4 | 8.7 |
| 2.4 / 4.3 | 2,822 | 0.00187 / 5,948 | 0.00029 / 5,929 | 0.00063 / 6,822 | 13 | 8.4 |
| 2.4 / 3.3 | 2,532 | 0.00223 / 4,935 | 0.00091 / 4,938 | 0.00201 / 5,691 | 233 | 7.4 |

`steady` misses nothing in any row, and `capacity_share` varies by less than 0.005. What a short timeout costs is the time for a takeover: below 5 s, a server's fault leaves gaps in
the lowest rendition. 3.7 / 5.6 is the longest timeout with a p99 under 4 s and appends under 6 s; the commit interval adds 0.1 s to each. In `bench` on an overloaded machine it gave 6,009 ms, so the default timeout is 5.5 s. The goals of 2.5 s and 5 s are
within reach only at 40 times the misses through server faults.
