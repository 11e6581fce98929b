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

No failing run had a late source. In the four collapses, all 8,160 acknowledged sources were listed and read back, so the [unlisted sources](../overload.md#was-anything-lost) did not recur.

**Causes and fixes.** [Viewers' reads from peers](viewers-fill-peer-reads.md), [the lowest rendition behind the sources](lowest-rendition-behind-sources.md) and [slow commits](slow-commits-delay-gaps.md). Release 0.3.0 was compared by its code only.
With the fixes the whole suite passed once on five cores, and these four tests in all of their eleven further runs.

**Test.** These, unchanged. They need root and are not part of CI.

## The owner read a source from a peer too slowly

`TestSaturatedLinkShedsRenditions` passed 12 times on f40ed0a, and later failed in a whole run with one gap in 160p30, of 590. A model then traced every job, in four to six simultaneous runs on five cores.

| Code | Runs | Failed | Gaps in 160p30 | Sources per run whose `ReadInput` took over 1 s |
| --- | --- | --- | --- | --- |
| f40ed0a | 7 | 0 | None; one result had 0.6 s left, after a read timeout | 0 to 13 |
| 3e8a8df | 14 | 1 | 6, and 2 before the checked period of a passing run | 0 to 31 |
| 3e8a8df without 7d09638 | 4 | 2 | 2 and 9 | 2 to 37 |

Six more runs failed because together they filled the tmpfs; they had no gap before that. Another six were stopped for that reason.
Both commits had more slow reads in later rounds, so these counts neither show nor exclude a regression.

**Cause.** For each of the 19 gaps, `ReadInput` of the source reached `readTimeout`, 3 s. The worker's retry starts the read anew, and hedged attempts wait for the same shared fetch. f40ed0a has the same timeouts.
Closing entries early (c350f5e) took at most 0.19 s from the gaps that were examined.

**Fixes.** [Transfers continue while they make progress](progressing-transfer-restarts.md), and [an avoided owner still gets its copy](avoided-owner-lacks-source.md).
With them, on 4d4e446, the whole suite passed once on five cores, and this test in all of six further runs on three.

**A second delay**, which caused no gap here. On a worker, a newer bundle can get its input first and take the slot of an attempt with only the lowest rendition. That attempt took over 0.5 s from its input to its end 2 to 7 times per run, and at most 1.9 s, on both commits.
Starting it beside the newer bundle cut that to 0.15 s in two of the six runs above. It was rejected, because the worker would exceed its slots and their memory.
