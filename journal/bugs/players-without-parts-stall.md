# Players without parts stall at a gap (partly open)

- **Found by** the [player tests](../players.md), and [their low-latency cases](players-on-low-latency-channels.md).
- **Cause.** Such a player starts three entries behind the end, may reload only every 4 s, and gains buffer only by stalling. A gap is listed later than a result.

| Case | Why the buffer is too short | Real players | Model |
| --- | --- | --- | --- |
| GOPs of 2.25 to 3.9 s | A segment is one GOP, so three entries hold as little as 6.75 s. | 0.6 and 0.9 s with GOPs of 2.3 s | 1.1 s; none with 4 s |
| A join in the first 8 s of a low-latency broadcast | The playlist answers with one entry. | 2.1 to 5.4 s | 4 s; none from the fourth segment on |

- **Fix for short segments.** A request for `filled.m3u8` waits while the entry that is due is undecided, at most 1.8 s, as those of Chromium's native player already did.
  An entry then reaches a polling player at most 4.1 s after it was due with segments of 2.3 s, instead of 5.8 s, and the buffer has 4.6 s. Joining two GOPs would exceed the longest segment.
  It costs a viewer who joins during such a wait up to 1.8 s. `index.m3u8` never waits.
- **Open for an early join.** A first request does not say whether its player takes parts, and holding all of them would delay the start by 8 s.
  A header such as `User-Agent` would tell for FFmpeg, but an edge gives one response to all viewers, so it would either hold the others or answer FFmpeg from its cache.
- **Tests.** `TestShortSegmentsStallNoViewerAtAGap` plays every phase of the reloads against the timeline, for nine durations. `TestEarlyViewerWithoutPartsDoesNotStallAtAGap` is expected to fail.
