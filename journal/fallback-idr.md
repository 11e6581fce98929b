# A fallback without an IDR picture

**Problem.** With no rendition left, the source stands in. An open GOP or intra refresh has no IDR picture after its first,
and the server cannot transcode. [Every browser player failed](bugs/open-gop-fallback.md) on such a segment.

**Method.** Real source (640x360) and 160p30 segments of one broadcast, as a static playlist: rendition, two fallbacks, two renditions.
Chromium 156 played 15 s of it. Cells are seconds of stall, or "error" for a fatal one.

| Open GOP with three B-frames | hls.js | video.js | Shaka | Native |
| --- | --- | --- | --- | --- |
| The source unchanged, as in 0.3.1 | error | error | 8.0 | 8.0 |
| Leading pictures dropped | 0 | 0 | 7.8 | 7.8 |
| A generated IDR picture, then `max_num_ref_frames` - 1 copies, then the previous GOP's reference frames | error | error | error | error |
| The same, with exactly the reference frames that the stream goes on to name | 0 | 0 | 0 | 0 |
| That, with intra refresh (unchanged: 3.1, error, 8.2, 8.1) | 0 | 0 | 0 | 0 |

Shaka and the native player decode nothing without a real IDR picture. Chromium treats a memory management command for a frame that it does not hold as fatal,
where the FFmpeg program only logs it. x264 sends such commands with B-pyramid, for frames further back than `max_num_ref_frames`.
So `inferReferences` reads the slice headers, takes every older frame that they name, and adds recent ones while a simulation of the decoder's buffer allows it.

**The result** is a gray IDR picture in CAVLC with a PPS of its own, skipped P pictures, and the real frames with `frame_num` and the order count shifted.
Each picture of the segment itself equals the source's, in seven x264 configurations, under `-err_detect explode`.

**Cost.** The gray picture is shown for 9/16 of a frame. The download grows by 24 to 31% for an open GOP of 2 s, and by 62% for intra refresh.
A window keeps the references of one trimmed preroll, so that a URI never changes. The URI has the prefix `idr.`, because the bytes of a URI of 0.3.1 must stay.

**Rejected.** Rewriting the I picture as IDR avoids the gray, but intra refresh has no I picture, so it would be a second mechanism.

## Five B-frames

Shaka and the native player froze for each fallback with five or more B-frames in a row (8.0 s in the case `five-b-frames`). Both give MPEG-TS to Chromium's parser.
It behaves as if it looked only five frames ahead for the PTS that ends a frame, and otherwise took the previous frame's duration: four B-frames played, and five did not.
The segment's first frame thus lasted 31 ticks, like the preroll's last. Its DTS step of 1,719 ticks was a discontinuity, after which everything up to the next IDR picture is discarded.

That step is now as short as the preroll's, and `LimitDTSSteps` spreads the rest. Both players played static playlists of fallbacks with 1, 2, 3, 4, 5, 6, 8 and 16 B-frames; hls.js and video.js were tried with six of those.

**Failed:** removing the SPS and recovery point that make the I picture look like a keyframe; spreading the preroll's time over eight frames instead of two; hiding the leading pictures in the preroll.
Spreading the steps without the first frame's PTS broke one and two B-frames.
