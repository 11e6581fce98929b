# A still screen whose picture is a B-frame

**Problem.** In a recording with a variable frame rate, the last picture before a gap can be a B-frame. It refers to up to two *lookahead frames*, which are presented after the gap.
They must be decoded when the gap starts, and H.264 outputs every frame that it decodes. A live encoder sends none of that run before the gap ends, so this concerns `-c copy` and `push`.

| Option | Result |
| --- | --- |
| Wait for the end of the gap | Was used below 60 s. A gap of 25 s stopped the playlist for 26 s. |
| Keep the whole run in one segment, with its true PTS | Was used where the gap ended before the video timed out. After a gap of 6.7 s, hls.js lost 4 s of video in two cases of three; in the third, Shaka lost 1.6 s and the native player stopped. |
| Repeat the picture before the run | Was used above 60 s. It showed picture 275 for 278. |
| Keep the true PTS of a lookahead frame, but not its run together | A job would have to encode frames of an earlier segment. Not built. |
| Give each lookahead frame 1 ms at the end of its segment, and show a generated copy at its true PTS | Chosen for every gap of over 4 s, and for [shorter ones that add up](bugs/short-stills-in-b-frames.md): `segmenter/lookahead.go`. |

A copy is a P slice of skipped macroblocks, like a repeated picture. It precedes the first frame that is presented after it: any earlier, a decoder with a reorder depth of 1 would output the original too soon, and drop a B-frame.

**Checked.** With FFmpeg's decoder, the source and a rendition show the input's picture in the middle of every frame interval, for 1 to 7 B-frames, with and without a pyramid, and for two gaps in one run.
hls.js, Shaka and Chromium's native player played a static playlist with a gap of 12.7 s without a stall: the source and a rendition, at each of three B-frames. So they did the source with a gap of 6.7 s. No hardware decoder was tried.

**Cost.** A decoder returns the original only after the gap, with its old PTS. Browsers drop it as late. The FFmpeg program can then use DTS instead of PTS for the source, which differ by 80 ms.
A rendition holds it for 1 ms, so a display can show it for one refresh, rarely.

**Why it stays.** The source cannot lose the frame without an encoder. A rendition could show the still picture instead, but a verifier of release 0.3.1 would compare it with the lookahead frame. That was not built.

**Failed.** With the input's DTS, Shaka froze for the whole gap and hls.js stopped in one case of three: a frame of 1 ms allows a DTS step of only 2 ms. Every step from the first lookahead frame on is now 1 ms.
