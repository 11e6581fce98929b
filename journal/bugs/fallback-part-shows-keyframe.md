# A fallback part inside a GOP shows an earlier picture

- **Showed:** viewers of a rendition had jumps at a constant delay. The displayed frames were 1002, 1003, 960, 1006: frame 960 is the GOP's keyframe.
- **Cause:** the fallback needs its preroll, and H.264 cannot mark a picture as not for display. Chromium shows the preroll's first picture for a frame, however short its duration.
- **Tried:** Chromium drops a picture that is within 1 ms of a queued one, so I gave the preroll such timestamps. Each row is one run of 720p30 with a gap in every segment.

| The preroll's PTS | hls.js | Shaka |
| --- | --- | --- |
| Over the part's first frame (kept) | Shown | Shown |
| 1.5 ms before the part's first frame | Shown | Not sampled |
| One frame before the part | Hidden | Shown |
| Two ticks after the previous picture | Shown | Hidden |
| The same, with a later DTS | Hidden | Shown; with B-frames, stalls of 2 s |

Each player corrects the millisecond jitter between parts in its own way, by about that 1 ms.

- **Open.** It needs a missed part inside a GOP. Shedding starts at a segment, and a worker that resumes in time starts with an IDR picture.
- **Test:** `TestFallbackInsideAGOPShowsNoEarlierPicture`, which is expected to fail.
