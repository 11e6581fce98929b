# Four of the overload tests failed

**Found by** a model that ran `make test-overload` whole, on six cores of a shared machine, with the data on tmpfs. The four failing tests were then repeated, side by side with the commit before 5a9045b.

| Test | 5a9045b, whole run | Repeat | Its parent |
| --- | --- | --- | --- |
| `TestCollapseLosesNothingAndEnds`, all four limits | Pass | | |
| `TestBurstsThatFitShedNothing` | Pass | | |
| `TestViewersDoNotStarveIngestOfBandwidth` | 43 gaps in 160p30, of 838 | 20 gaps | 7 gaps |
| `TestSaturatedDisksShedRenditions` | 9 `append_late` | 5 | 3 |
| `TestSaturatedLinkShedsRenditions` | 1 gap in 160p30, of 593 | Pass | 3 gaps |
| `TestMemoryStaysWithinItsLimit` | 6 `append_late` | Pass | Pass |

No failing run had a late source. In the four collapses, all 8,160 acknowledged sources were listed and read back, so the [unlisted sources](overload.md#was-anything-lost) did not recur.

**Causes and fixes.** [Viewers' reads from peers](bug-viewers-fill-peer-reads.md), [the lowest rendition behind the sources](bug-lowest-rendition-behind-sources.md) and [slow commits](bug-slow-commits-delay-gaps.md). Release 0.3.0 was compared by its code only.
With the fixes the whole suite passed once on five cores, and these four tests in all of their eleven further runs.

**Test.** These, unchanged. They need root and are not part of CI.
