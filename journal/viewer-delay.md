# The viewer's delay with parts

**Problem.** Stock players were to be at most 5.0 s behind and the watch page 4.0 s, without a stall through any one failure.

**Method.** A barcode in each frame, from its entry into the encoder to its display in Chromium. 720p30 with two renditions (360p, 160p) by the FFmpeg program, so that five shared cores carry three servers, three workers, the publisher and six viewers.
A picture that stands for 190 ms is a stall. Each run has hls.js, Shaka and the page, each on the source and on 360p.

## What bounds the delay

A source part is listed 0.3 s after its last frame, and lasts 0.5 s. The failure of an owner that also leads etcd made a part up to 2.6 s late. So no viewer is safe below **3.55 s**, and 2.5 s would need a faster failover.
The page plays at 3.8 s, and had 0.3 s of buffer left in the worst such fault.

| Change, each by itself | Before | After |
| --- | --- | --- |
| `PART-HOLD-BACK` from 4 to 3.25 s | hls.js 5.1 to 6.05 s, Shaka 4.7 to 5.5 s | 4.35 to 4.95 s; 3.45 to 4.5 s |
| No variant lists a part within 0.5 s of its save | Shaka 3.45 s if it joined at a segment's last part, which skips the lookahead | At least 3.85 s |
| nginx waits 1 s, not 2 s, for a paused origin in a reload of parts | The page's least buffer was 0.19 s | 0.69 s |
| HAProxy's timeout from 1.5 to 1.1 s | Two timeouts in a row, for a reload and a part | 0.11 s: still up to three in a row |
| HAProxy keeps a viewer of parts on the server that last answered | | One timeout (`TestBalancerKeepsAViewerOfPartsAwayFromAServerThatTimedOut`) |
| Renditions have an IDR picture at each of the source's | One switch in four from the source froze for 2 s: players reload the segment, and Chromium plays the old GOP, then waits for a new keyframe | No freeze in 30 switches of stock players |
| The page discards no buffer at a switch | A hole of 3 s, once | None in 33 switches |
| The page transmuxes in its own thread | hls.js skipped a segment's last part in 4 of about 40 ends of a backlog, if the next playlist arrived during the parse | Not seen again. Stock hls.js still can. |
| A standby cuts segments of 2 s | Stock players were 2.5 to 4.5 s further behind after a takeover (2 runs) | 1.5 to 2.5 s (4 runs), without a stall |

The page starts a new session at a takeover, and stalled for 0.6 to 2 s. It hung in two of those runs, [which is fixed](bugs/page-waits-for-ever.md).

After a standby's takeover, the medians were 6.1 to 7.3 s in hls.js, 5.5 to 6.8 s in Shaka, and 3.8 to 4.3 s on the page.

## Results through faults

Medians in seconds, for the source / the rendition. "Workers" is a kill, a pause, and a pause of all for 8 s, which sheds and restores. Runs with a time for the first picture joined before the start.

| Input, keyframes, route | Faults | hls.js | Shaka | Page | First picture | Stalls |
| --- | --- | --- | --- | --- | --- | --- |
| RTMP, 2 s, direct | Workers | 4.64 / 4.99 | 4.42 / 3.87 | 3.81 / 3.81 | 5.1 to 5.7 | |
| SRT, 1 s, nginx | Workers | 6.08 / 6.40 | 5.48 / 5.41 | 5.01 / 5.31 | 7.1 to 7.6 | [Page, at least 1.2 s](bugs/page-stops-loading-parts.md) |
| HTTP, 4 s, HAProxy | Workers | 5.75 / 5.60 | 5.36 / 5.08 | 3.95 / 3.95 | 6.4 to 7.0 | |
| `push`, 2 s, nginx | Its server, the owner, paused; the next owner paused; its server killed | 4.70 / 4.66 | 4.23 / 3.85 | 3.87 / 3.97 | | |
| `push`, 1 s, HAProxy | Its server paused; the owner and leader paused; its server killed | 4.85 / 4.71 | 4.33 / 4.22 | 3.86 / 3.89 | | Page, 3 s, the same bug |
| `push`, 4 s, HAProxy | The leader paused; its server, the owner, killed | 4.81 / 5.06 | 4.39 / 4.23 | 3.89 / 3.92 | | |
| RTMP, 4 s, HAProxy | A third server paused; the owner and leader killed | 6.02 / 5.38 | 5.48 / 5.15 | 4.04 / 3.84 | 7.0 to 7.4 | Page, 0.2 s at its start |
| SRT, 2 s, HAProxy | The owner and leader paused; a third killed | 6.01 / 6.15 | 5.26 / 5.10 | 4.88 / 5.03 | | |
| HTTP, 1 s, nginx | A third server paused; the owner and leader killed | 4.55 / 5.10 | 4.23 / 4.32 | 3.89 / 3.96 | | |

Later joins had a picture after 0.2 to 0.8 s in stock players, and 0.5 to 1.2 s on the page, which first loads its scripts. With three B-frames, hls.js was 5.0 to 5.2 s behind (one run).

**Misses.** SRT holds packets for at least 1 s, since less damages frames at a brief pause. With a keyframe every 4 s, the variants listed the first segment 1.7 to 2 s after the source instead of 0.4 s; that was not traced.
It did not recur with a source of 480x270 on one core: 0.6 and 0.7 s, against 0.6 and 1.0 s with a keyframe every 2 s. So it probably depends on the time to encode that segment, which is saved whole.

## The releases, alternately

Three rounds, each with one run of every build and player, without faults. The source was 720p30 at 3 Mbit/s without B-frames, with a keyframe every 2 s, by RTMP. Three servers with their data on tmpfs, three workers with two slots and the FFmpeg program,
the publisher and four viewers shared four cores of an AMD EPYC, which were 54 to 66% idle. Each viewer stayed for 36 s. Two waited for the broadcast's start, and two joined later.

Medians in seconds, for the source / 360p. **None of the 72 viewers stalled or skipped.**

| Build | Player | Later join, s | Delay from the start | First picture | Delay after the later join | Its first picture |
| --- | --- | --- | --- | --- | --- | --- |
| 5ad7c24 | hls.js | 17 | 4.73 / 5.40 | 4.69 / 5.37 | 13.24 / 13.18 | 0.20 / 0.14 |
| 5ad7c24 | hls.js | 18.3 | 5.13 / 5.72 | 5.08 / 5.68 | 14.56 / 14.54 | 0.22 / 0.24 |
| 5ad7c24 | hls.js | 19.6 | 5.33 / 5.89 | 5.27 / 5.86 | 15.87 / 15.84 | 0.24 / 0.22 |
| 5d09251 (0.3.1) | hls.js | 17 | 12.71 / 16.11 | 12.66 / 16.05 | 13.51 / 17.39 | 0.49 / 0.38 |
| 5d09251 (0.3.1) | hls.js | 18.3 | 12.56 / 16.08 | 12.50 / 16.03 | 14.56 / 18.55 | 0.23 / 0.21 |
| 5d09251 (0.3.1) | hls.js | 19.6 | 12.58 / 16.03 | 12.53 / 16.02 | 15.85 / 19.82 | 0.23 / 0.19 |
| 89967209, standard | hls.js | 17 | 12.73 / 16.20 | 12.67 / 16.18 | 13.47 / 17.39 | 0.44 / 0.34 |
| 89967209, standard | hls.js | 18.3 | 12.62 / 16.16 | 12.55 / 16.15 | 14.56 / 18.56 | 0.26 / 0.21 |
| 89967209, standard | hls.js | 19.6 | 12.51 / 16.07 | 12.48 / 16.05 | 15.86 / 19.83 | 0.25 / 0.19 |
| 89967209, low | hls.js | 17 | 4.93 / 4.86 | 5.52 / 5.53 | 4.90 / 4.85 | 0.52 / 0.52 |
| 89967209, low | hls.js | 18.3 | 4.61 / 4.61 | 5.18 / 5.22 | 4.49 / 4.97 | 0.35 / 0.34 |
| 89967209, low | hls.js | 19.6 | 4.85 / 4.81 | 5.91 / 5.96 | 4.91 / 4.82 | 0.40 / 0.39 |
| 89967209, low | Shaka | 17 | 4.41 / 4.24 | 6.00 / 6.00 | 4.33 / 4.23 | 0.60 / 0.47 |
| 89967209, low | Shaka | 18.3 | 4.02 / 3.79 | 5.64 / 5.04 | 3.97 / 3.87 | 0.41 / 0.31 |
| 89967209, low | Shaka | 19.6 | 3.94 / 4.05 | 5.05 / 5.22 | 4.44 / 4.23 | 0.59 / 0.37 |
| 89967209, low | Page | 17 | 3.84 / 3.81 | 6.09 / 6.08 | 3.86 / 3.84 | 0.70 / 0.82 |
| 89967209, low | Page | 18.3 | 3.89 / 3.85 | 5.07 / 5.08 | 3.89 / 3.88 | 0.79 / 0.71 |
| 89967209, low | Page | 19.6 | 3.95 / 3.94 | 5.41 / 5.31 | 3.83 / 3.83 | 0.55 / 0.52 |

Standard mode has the delay of 0.3.1. At 5ad7c24, a viewer who waited got the first segment at once, and so had no reserve for a late one.
The page took 6.1 s to the first picture in one round, against a target of 6 s. It starts on the source before its menu can select 360p.
The first round's run of 5ad7c24 came last, because its workers first got a flag that they do not know. That failure also interrupted the second round, which was started again.

## The holds

Parts need none. For playlists without parts, one position and one cache now serve both modes, but these stay:

| Candidate | Result |
| --- | --- |
| All variants advance together | By arithmetic, not run: the source's viewers would be 3.7 s further behind. Limiting the source's lead to one segment [fixes FFmpeg's probe](bugs/ffmpeg-probe-misses-source.md), and costs nothing while results are on time. |
| No hold at the start | Low-latency channels have none. FFmpeg, mpv and `hlsdemux`, joining at the first segment, stalled for 2.1 to 5.4 s, and `hlsdemux2` never started. |
| A discontinuity before every entry, instead of pacing Chromium's backlog | No stall, but the picture fell behind the element's clock by 135 ms in 68 s, against 0 without. That is 7 s an hour. |
| No `start.m3u8` | Not run again: it is for the player's empty queue at its start, which aligned variants do not change ([29 of 30 late starts failed](players.md)). |
