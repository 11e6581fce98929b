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

That did not end it: 3 of 60 joins failed in three later runs of the whole matrix. Adding 100 ms of latency proved nothing (0 of 108 failures with it and without).

**The condition**, from the source of Chromium 156.0.8078.159 (`hls_rendition_impl.cc`, `segment_stream.cc`). The player queues the last three entries and fetches
while it has less than 10 s, so all three. Its rate is 0 until the first frame is decoded, which counts as a pause. At the first check with rate 1, it seeks ahead
by the pause if that is shorter than the queue's length times the target duration. Otherwise it discards about two segments, reloads, and fails without a new entry.
So the decoder's start races with the second download. `native.test.js` calls `play()` 0.2 s late, which always loses the race.

| Option | Result |
| --- | --- |
| `EXT-X-START`, `HOLD-BACK`, the window's length, the variants' order, the timestamps' origin | Not run: the player reads none of them for this. It sorts variants, and appends in sequence mode. |
| A larger target duration; `EXT-X-PROGRAM-DATE-TIME` | Not run: the first is multiplied by an empty queue, and the resume clears the second. |
| Segments above 5 s | Would leave one entry queued, but segments have 4 s. |
| Hold the reload until there is a new entry | By itself, the first frame would stand for up to 4 s, and then 8 s would be skipped. |
| Answer a media playlist's URL with a multivariant playlist | Stateless, but fatal for any other multivariant playlist that refers to that URL. |
| Withhold two entries unless the request has `If-None-Match`, and hold an unchanged reload | No failure at the start, but playlists went backward. The player sends `Range`, and Chromium's cache deletes an entry whose range revalidation gets new content. So only every second reload had a validator. |
| Withhold two entries, and redirect a conditional request | A redirect leaves the cache entry. No failure at the start (0 of 30 against 30 of 30), but 6 of 12 such viewers in the matrix failed 11 to 28 s later; see below. |
| **A start variant with `BANDWIDTH=1`** | A switch refills the queue without the limit of three. 0 of 30 failures on `master.m3u8`, against 29 of 30. |
| **Hold the first load until four entries exist** | With a wait for only three, 11 of 30 joins in a broadcast's first 12 s failed; with four, none; with no rule, 26. |
| **Withhold one entry of aligned playlists, with the redirect** | 0 of 100 failures, half of them late starts. |

Two withheld entries were a mistake that a test of 8 s did not show. A reload that finds the queue empty keeps only the last three new entries, and the hole is fatal when
playback reaches it. The player sleeps until 5 s of buffer are left, so it must stay less than 21 s behind the earliest time at which an entry can be listed. One withheld entry
puts it 16 to 20 s behind the playlist as it was at the join. A rendition that is late then and prompt later would use up the rest, so the aligned playlists never list the
source's newest segment. They also end together, which by the source prevents another hole: the player never queues a sequence number twice, even if a switch has dropped it.
`Accept-Encoding` identifies the player rather than `Sec-Fetch-Dest`: it is also sent without TLS, and a cache that replaces it merely turns the rules off.

A pause in mid-stream has the same defect, and its reload cannot be told from a periodic one. With two withheld entries and a pause of 0.5 s just at a reload,
23 of 30 viewers of a media playlist failed, and 0 of 30 of `master.m3u8`.

The independent check found three defects in this design. The edge's key and the origin's comparison differed for a header with a trailing tab or in upper case, so one
request could store the shorter playlist for every viewer; the edge now sends only the value in its key. The playlists offered a blocking reload and ignored it; the tag is gone.
And `start.m3u8` was complete after the end, and so lost an entry at the next broadcast; it now withholds one then too.

## A restart of `sparecast push`

Numbered segments are stored unchanged, so the server cannot continue their timestamps. mpv went back by 19.6 s, which the test had allowed after a reconnect and
no longer does. The publisher now asks for the end of the playlists before its first segment.

## Open GOP stays refused

Renditions could be made from recovery points, but the source is the last fallback. In a static playlist, two open-GOP segments (x264, a recovery point every 2 s)
replaced two of a rendition. hls.js and video.js had a fatal decode error; Shaka and the native player skipped both. No preroll helps, because it has no IDR frame either.

## The edge and a paused origin

nginx cannot tell a blocking reload from a paused origin. A long read timeout leaves viewers on the paused one for 12 s; marking origins down after a short one marks
all of them. A blocking reload is idempotent, so the edge uses a 2 s timeout, marks nothing, and continues the wait on the next origin. That costs about
one more origin request and connection per playlist and segment. With one origin paused, segments took at most 1.04 s and playlists 2.07 s.

Two attempts per origin gave only 8 s while one was dead. A reconnect after that server's crash can take longer; hls.js then got a 504 and never returned to its variant.
Each origin now has three attempts, and the total is limited to 12 s.

## Viewers who wait, or sit through a reconnect

A player gains buffer only by stalling. One that starts on a broadcast's first entry is 4 s behind on the source, and stalls at its first switch to a rendition or missed deadline.
No tag makes a player wait, so the response must.

| Option | Result |
| --- | --- |
| 404 until there are three entries | Not built: most players give up. |
| Hold all viewers' playlists for 8 s | A rendition then has two entries. A viewer who polls tolerated a listing delay of only 2.2 s, and stalled in 3 of 36 random fault schedules in virtual time. |
| **Hold each until it has three entries** | No stall in those 36 schedules. |
| After a reconnect, hold for 8 s too | Not built: the source's blocking reload would always exceed its 12 s, and end in a 503. |
| **After a reconnect, hold the renditions until the first segment's deadline** | A viewer who polls can still stall once, for up to 2 s. |

Since 0.3.1, [a long absence is held for longer](bugs/no-reserve-after-reconnect.md).

With all workers paused after an absence of 18 s, 7 of 16 viewers stalled again on release 0.2.3, for 3.9 to 8.1 s, and none does now. Of viewers who joined at the first segment, 4 stalled on the release.
With an absence of 12 s, GStreamer's `hlsdemux2` played through on its buffer and paused for 4 s a minute later; nothing in a playlist can prevent that.

`bench`'s viewer used to wait for three entries by itself, which hid all this. It now starts with what is listed, 0.2 s after the first download. Without those 0.2 s, it stalled for 2 ms whenever a reload came at the very end of its buffer.

## Media3 and Apple's rules

From Media3's source at `c2ad13e8f3`, and Apple's authoring specification. Neither player was run.

| Finding | Change |
| --- | --- |
| Media3 takes a playlist's start from its first date, and adds durations. Without a date it assumes that all variants start together. | Every entry has a date. Dates add up across a reconnect, because a jump would move the timeline when it reaches the window's start. They then lag by the broadcaster's absence. |
| `HOLD-BACK` turns on its speed control, which compares dates with the wall clock. | The attribute stays absent. |
| Without `EXT-X-INDEPENDENT-SEGMENTS`, it downloads the previous segment again at each switch. Apple requires the tag, and `AVERAGE-BANDWIDTH`. | Both added. The average is the configured rate: a measured one is too low while the picture is still. |
| Apple requires a discontinuity where the frame rate changes, and Media3 reconfigures its decoder only there. | Measured and left out; see below. |

A trial build put a discontinuity into all variants at each change of a channel's shed level. In the case `shed-gop60`, hls.js, Shaka, video.js, Chromium and mpv stalled for at most 0.25 s, as without it.
A first run with stalls of 1 s misled me: the machine was overloaded. The mark is still left out. A missed deadline is unknown at the source's commit and would stay unmarked, so the validator would still fail.
A discontinuity also ends a preroll, and makes the watch page start a session, for viewers of the source too. Its gain on Media3 could not be measured.

## Chromium's playlists, rendered at the owner

The origin used to read five playlists and edit their text. The owner now renders two more views. Paced listings keep the renditions even, so the rule that withheld the source's newest entry is gone.

## A fallback with a preroll froze Chromium

The native player stood still for ever at such a segment, on release 0.2.3 too. The tests had met it in only some runs, because half of the segments start with a keyframe.

| Attempt | Result |
| --- | --- |
| A discontinuity before the segment | The same hole of 64 ms. Its edges were multiples of an AAC frame, so it was in the audio, not the video as I had assumed. |
| The preroll's keyframe lasts 9/16 of a frame | The hole was gone, but the segment's first frame was now too short, and the video was dropped until the next keyframe. |
| **Both last 9/16 of a frame** | No stall in five players, in two runs. The old keyframe can show for one refresh. |

I infer that Chromium starts a new coded frame group when a step exceeds twice a frame's duration, and removes the audio that it has appended beyond the group's start.

## The watch page

hls.js's own latency control counts from the end of the current playlist, which is 3.7 s later on a rendition than on the source, and it only speeds up. The page therefore has its own.

- **Locating the broadcaster.** The earliest arrival of a source entry gives its position. A first version added a constant 3.7 s to a rendition's arrival, which broke when the offset began to depend on the pool. Following the
  source all the time would take a second connection per tab, of a browser's six, so the page does that for 8 s in every 40.
- **Adding buffer.** Each download that the player waited for is a position that it could have reached. Playback stays behind the latest of the last two minutes. That one rule covers a late broadcaster, a slow viewer and a server's failure.
- **One session per discontinuity.** Media Source Extensions cannot add a track, and hls.js reads the multivariant playlist once. The page ends the playlist at each discontinuity and starts anew, with the viewer's choices.
- **Open: the start.** With 1080p60 on 8 shared cores, some pages show the segment's first frames, pause for up to 1 s and then reach their position. Seeking at `loadedmetadata`, and playing only after the
  first append, both changed nothing.
- **Delay.** 10 s would leave nothing for a download after a deadline of 5.5 s, and 2 s for a server's failure. The target is 11.1 s from the source's listing.

## The whole suite on 0.3.0

One run of `make test-players`, at a load of 10 to 50 on 32 vCPUs, failed two of the twelve player cases:

- `long-reconnect`: Chromium's native player downloaded its last segment again when a reload had no new entry, and failed with "not in DTS sequence". The other seven players passed.
  Holding its reload needs a playlist per viewer, which no cache could share.
- `shed-gop250`: no player stalled, but the highest rendition still missed deadlines after the restore. A repetition with mpv alone passed. The test's workers take 2.5 s per output, whatever they decode,
  while the cost model starts from FFmpeg's costs. With one channel it gets about 40 samples in the whole case, and its predictions were off by up to seven times.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

### The watch page's start and delay

- **The start.** A session began at its segment's first frame if it was less than 0.7 s late, and played as soon as it could. With 1080p60, one page in five was then 12.7 s behind.
  It now loads 0.7 s ahead, and plays when the target arrives. In the next run, the largest delay was 11.3 s, of which 0.2 s is the lower target below.
- **Joining.** The dates give the newest entry's age, unless the clock is wrong, a reconnect has made them lag, or a cache is stale. The page then assumed 2 s, which can be 4 s too little.
  It now waits for one listing in that case: 2.0 to 5.7 s until it plays, against 1.1 s with usable dates. Assuming 4 s would start at once, but with no buffer on a rendition.
- **Delay.** A segment lasts 4 s and its latest deadline is 6.5 s, so 10 s would stall at a missed deadline. The target is 10.9 s from the source's listing as the page sees it.
  Ingest adds about 0.2 s, and nginx up to 0.5 s, because it polls its cache lock. With 11.1 s, one of ten joins through nginx reached 11.91 s.

### Three more failures of Chromium's native player

| Symptom | Cause, from `segment_stream.cc` and `hls_rendition_impl.cc` | Change |
| --- | --- | --- |
| "Not in DTS sequence" while the broadcaster is away | After a reload, it continues with the entry whose date is nearest to its buffer's end, if that is within 1 s. A last segment shorter than 1 s matches itself, and is appended again. | Its views have no dates, so it counts sequence numbers. Both viewers of the new test failed before, and none does now. |
| One failed start in 20 through nginx | The cached `aligned.m3u8` was older than a fresh `start.m3u8`, so it had no further entry. Variants of different ages are fatal too. | The views are `private`, and the edge passes these requests through. That costs one origin request per such viewer every 4 to 8 s, and removed two values from three cache keys. |
| A second stall of 0.7 s after a long reconnect | It polls every 4 s, and resumes with two segments. One late entry costs it a whole poll. | Its reload waits while a due entry is undecided. |

I had first believed that the repeated segment needed a playlist per viewer. It had begun with `EXT-X-PROGRAM-DATE-TIME`, and depended on when the test killed the broadcaster.
Letting `start.m3u8` lag by a cache's age was rejected by arithmetic: 2 s more would put the player beyond the 21 s above.

### Audio that appears

With a video-only stream that gains a track after a discontinuity, hls.js, video.js and the native player stopped for good. With a silent track from the start, none of 16 viewers stalls,
also where the real audio has another sample rate. The watch page starts a session at that discontinuity, which took 0.44 s, and under 0.25 s once it no longer waited for its timer.

### Dropped frames

The first test of late audio joined two FFmpeg runs with an overlap of 44 ms, and Shaka and the native player lost 2 s of video there. Chromium's MPEG-TS parser takes a frame's duration from the PTS, and Media Source Extensions
wait for a keyframe after a DTS step of more than twice that duration. An encoder with B-frames puts the gap of dropped frames into the DTS two frames late, so it follows an ordinary frame. hls.js and video.js take durations from the DTS.

| Input | Without `LimitDTSSteps` | With it |
| --- | --- | --- |
| 3 of every 157 frames dropped | Of 60 s, Shaka stalled for 17 and 23 s, the native player for 11 and 24 s with one fatal error, and `hlsdemux2` for 2.2 s. | No stall |
| 3 of every 23 | Not run | The native player skipped 0.47 s once, and `hlsdemux2` paused for 0.55 s once, each at a segment's end. |

A gap in the last frames remains, since the next segment's first DTS defines the durations. Raising the DTS before it would hide at most the 80 ms by which they lead, and cost the renditions their B-frames.

One run had a keyframe every 2.3 s, and so segments of that length. Shaka and `hlsdemux`, held to a rendition, stalled for 0.9 and 0.6 s. They count their buffer in entries.

### The cost model in `shed-gop250`

The highest rendition missed deadlines beside idle workers, 19 of 57 jobs in one run. A slice's start was priced as for 1080p, whatever the source's size.

### The suite on the branch

On 9 vCPUs, `make test-players` passed whole in both of two runs, the second on the final build. Four runs with gameplay on that build had largest delays of 11.34, 11.48, 11.61 and 11.72 s.
In the second, the source's page paused for 0.28 s. That page needs no worker; the cause was not determined.

Both `shed` cases at once, 64 viewers on those cores, failed: two Shaka players left the highest rendition for 30 s, without a stall. That is the length of Shaka's ban after dropped frames, so I infer a lack of CPU.

With the slow test workers, the higher renditions still miss a broadcast's first one to three segments.
