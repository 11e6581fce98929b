# Four of the overload tests fail (open)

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

**Cause.** Not traced. `append_late` is a newer rule of the checker; the entries were overdue by up to 0.4 s when last seen missing, nearly all at the onset of the limit.
The viewers' gaps were more frequent with 5a9045b, but three runs do not show whether it is their cause. Release 0.3.0 was not run.

**Test.** These, unchanged. They need root and are not part of CI.
