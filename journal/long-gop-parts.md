# Parts through long GOPs and reconnects

## Problem

One GOP of 6 s turned [parts](parts.md) off for a minute, and a takeover after a change to `standard` turned them off for good.
A viewer has about 3 s of buffer, and the first whole segment was listed up to 12 s later. Shaka stalled for 3.8 s, the watch page for 5.4 s and hls.js for 6.6 s.

## Decision

Playlists that have parts keep them until they end.

| Question | Chosen | Rejected, by reasoning |
| --- | --- | --- |
| A GOP exceeds its segment | The next segment is Dependent, as in standard mode, and has parts. | Whole segments with a shorter deadline: 4.5 s of waiting for the source alone exceeds the buffer. |
| How does a stream decode it? | It is sent the earlier segments before its first part, and the planner counts their frames. | Continuing the previous segment's stream would still need this after a worker's failure. |
| A fallback to the source | Its first part is joined with the earlier segments, which its segment's URL names. | |
| Input that always has long or open GOPs, or under 10 fps | It is judged by its first segment, which is saved whole, and then has no parts. A minute of usable GOPs starts them. | Parts for all input: every segment would decode up to 15 s within a part's deadline. |
| A new broadcast in live playlists with parts | It has low latency, whatever the channel's mode and its first GOP. | Ending the playlists stops every stock player. |

The segmenter's preroll tracker now takes joined segments instead of parts, because the owner's limit counts segments.
The streams of Dependent segments are not sampled for picture checks.

## Results

hls.js, Shaka and the watch page together, 480x270 at 30 fps with B-frames, the resident encoder, on loopback. Each row is one run.

| Case | Stalls |
| --- | --- |
| One GOP of 6 s by RTMP, stock players on the lowest rendition | None |
| One of 14 s by `push`, on the source | None |
| One of 14 s by RTMP, with all workers paused for 5 s inside it, on the lowest rendition | None |
| A takeover by RTMP after a change to `standard` | None |

Not measured: whether one core decodes the preroll of 1080p60 within a part's deadline. If it does not, those parts are gaps.
