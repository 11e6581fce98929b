# What real players did

Figures are from `make test-players` on a 32 vCPU AMD EPYC VM that was shared with other load, with a 384x216 source and three small renditions.
With a keyframe every 2 s, all players passed shedding and missed deadlines without a change to the playlists. These did not pass.

## A reconnect froze mpv

Each connection's timestamps began at 10 s, after a correct `EXT-X-DISCONTINUITY`. mpv ignores that tag: one instance stood still for 20 s after a step back of 24 s.
A new connection now asks the owner where the playlists end, and continues there; mpv then stalled for 0 s. The tag stays, since the format may change.

## A keyframe every 250 frames

Half of the source segments then start inside a GOP.

| Situation | Result |
| --- | --- |
| video.js on the source | The picture stood still for 52 of 104 s: it does not show such a segment even in sequence. |
| Chromium's native player switches to the source | 4.2 s stall. |
| Such a segment is the fallback, as all renditions missed | A fatal decode error in video.js; 3 to 7 s of stall or skip in hls.js, Shaka, native, FFmpeg and mpv. |

For the first two, the options were segments as long as the GOP (the target duration must not change), and not offering the source.
The latter is built. By itself it left OBS's default 720p30 at 480p, so such a source is also transcoded at its own size, where the ladder reaches that.

For the third there is no stored object to list. `EXT-X-GAP` is known to fail, and repeating the preroll with its own timestamps would step back by seconds in
players that read segments as one stream. So the origin puts the preroll's reference frames into the first half of the first frame's duration. No player
stalled on that for 0.3 s. The URI names the preroll, so the window no longer starts inside a GOP.

## Chromium's native player fails at the start

`DEMUXER_ERROR_COULD_NOT_PARSE` hit about one join in 15. The first guess, a playlist mixed from two cached versions, was wrong: the media log says
"Segment queue never had any data". With only the `autoplay` attribute, the player can use up the live playlist before it starts. It failed in 22 of 120 joins on
overloaded cores, and in 0 of 40 with an immediate `play()` at half the join rate. The pages call `play()`.

That did not end it: 3 of 60 joins failed in three later runs of the whole matrix. Chromium's source shows the cause. It queues exactly three segments, counts its start as
a pause, and on resuming with an empty queue demands a new segment at once. No tag changes that. Adding 100 ms of latency to that player proved nothing (0 of 108
failures with it and without), and made its start-up skip longer, so it was not kept. The test stays strict, and so fails now and then.

## The edge and a paused origin

nginx cannot tell a blocking reload from a paused origin. A long read timeout leaves viewers on the paused one for 12 s; marking origins down after a short one marks
all of them. A blocking reload is idempotent, so the edge uses a 2 s timeout, marks nothing, and continues the wait on the next origin. That costs about
one more origin request and connection per playlist and segment. With one origin paused, segments took at most 1.04 s and playlists 2.07 s.
