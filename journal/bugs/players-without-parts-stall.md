# Players without parts stall at a gap (open)

- **Found by** the [player tests](../players.md), and [their low-latency cases](players-on-low-latency-channels.md).
- **Cause.** Such a player starts three entries behind the end, may reload only every 4 s, and gains buffer only by stalling. A gap is listed later than a result.

| Case | Why the buffer is too short | Real players | Model |
| --- | --- | --- | --- |
| GOPs of 2.25 to 3.9 s | A segment is one GOP, so three entries hold as little as 6.75 s. | 0.6 and 0.9 s with GOPs of 2.3 s | 1.1 s; none with 4 s |
| A join in the first 8 s of a low-latency broadcast | The playlist answers with one entry. | 2.1 to 5.4 s | 4 s; none from the fourth segment on |

- **Not fixed.** Two such GOPs exceed the longest segment. A first request does not say whether its player takes parts, and holding all of them would delay the start by 8 s.
- **Expected failures.** `TestShortSegmentsStallNoViewerAtAGap` and `TestEarlyViewerWithoutPartsDoesNotStallAtAGap`. They play every phase of the reloads against the timeline.
