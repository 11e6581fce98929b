# Named ladders

## Problem

Every package named a rendition by its index in the one configured ladder. A site needs 1080p60 for some channels, only the lowest rendition for most, and audio alone.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What has a ladder | The window: its first record stores it. | The session, as before. A reconnect is a new session in the same playlists, and a player reads the variants once. That needed a second ladder for the previous session's open jobs, and allowed only equal names. |
| A broadcast that starts within 5.5 s of a clean end | With other variants, its first segment waits for the end tag. A standby from before the end continues the window. | Continuing always would ignore the change for a whole broadcast. |
| Who resolves a URL's rendition | The owner, in the window. | The origin knows only the channel's next ladder. |
| Deleting a ladder that a channel names | 409. Each assignment writes one key that the deletion reads, so the two cannot both commit. | A silent return to the default. |
| The cost model's key | Eight classes of picture size, whose first four are the default ladder's indexes. | The index: 1080p60 at index 1 would share its cost per pixel with 360p30. |
| Audio only | The source's playlist with a prefix in each URI. The origin drops the video for each request. | A job and two stored copies, which could also be shed or late. |
| Where it is listed | Last in `master.m3u8`, without `RESOLUTION` or a video codec. Not for Chromium's native player, which starts on the least `BANDWIDTH`. | An `EXT-X-MEDIA` group would make players fetch it beside the muxed audio. |
| `max_bitrate` | Each segment against 1.1 times the limit plus one second's bits, in ingest, before anything is stored. | A mean over the window at the owner is tighter (1.14 times instead of 1.35), but a refused takeover would already have made the live stream yield. |

## Memory

A 1440p source with the default ladder and 1080p60 in one pipeline needed 296 to 336 MiB, where a slot has 256; either part alone fits. Such a bundle now takes spare memory if there is
some, and otherwise decodes twice. A streamed job cannot be divided so, nor can one large rendition. Those at first exceeded their slot unnoticed.
They now reserve 45 bytes for each output pixel beyond the default ladder's, like a 4K source for its decoder: they wait for spare memory, or go to a worker that has it.

The FFmpeg program's peak RSS in MiB, with about 45 of shared libraries, for 36 frames of `testsrc2` with 3 references:

| Source | Outputs | Whole, in one pipeline | Streamed | Reserved for the streamed job |
| --- | --- | --- | --- | --- |
| 1080p | Default ladder and 1080p | 353 | 249 | 0 |
| 1440p | The same | 364 | 278 | 0 |
| 1440p | The same and 1440p | 516 | 399 | 157 |
| 4K | Default ladder | 262 | 249 | 5 |
| 4K | The same and 1080p | 361 | 332 | 93 |
| 4K | 1440p | 330 | 305 | 94 |
| 4K | 2160p | 476 | 428 | 292 |

## Measurements

Shared AMD EPYC vCPUs; single runs unless there is a range.

| What | Result |
| --- | --- |
| The audio of a 3 MB segment (`BenchmarkExtractAudio`) | 0.56 to 0.59 ms |
| With 30,000 channels and a store in memory: `PUT` of a ladder; the list; `DELETE`, which visits every channel | 0.7 ms; 0.3 ms; 19 to 26 ms |
| hls.js, Shaka, video.js and Chromium's own player on a link of 200 kbit/s, in both latency modes (`audio.test.js`) | None requested the audio-only variant. Apple's and Android's players were not tested. |
| `TestOneCutLineShedsMixedLaddersByPixelRate` with the line keyed by ladder index | Fails, as it should |
