# Players that fail on low-latency channels (open)

Found by the cases `*-low` of `test/players/players.test.js`, which expect these failures.

| Player | Symptom | Cause |
| --- | --- | --- |
| video.js 8.24.1 | Plays about half of each GOP, and stalls. | By its source, mux.js puts the previous append before one without a keyframe. From a GOP's third part on that has no keyframe either, and the DTS goes backward. No request tells it from hls.js. `llhls: false` makes it ignore parts. |
| FFmpeg, mpv, GStreamer | Joining at the first segment, they stall once for 2 to 5 s, and `hlsdemux2` never starts. Later joins play. | The playlist answers with one entry, because viewers of parts would otherwise wait 8 s longer. |
| FFmpeg, mpv | After an absence of 18 s they resumed, and stalled for 2.1 s more at a gap. That failed `long-reconnect-gop60-low` once, which does not expect it. | Not traced. |
| Shaka | With a test ladder of under 300 kbit/s, it sinks to the lowest variant on loopback. With a source of 3 Mbit/s it did not. That failed `owner-killed-gop60-low` twice, which does not expect it. | Not traced. |
| Shaka | Froze once for 1.5 s at a fallback to a source with B-frames. Ten such fallbacks at 720p did not repeat it. | Not traced. |
| Shaka | Reports the critical error 1003 during an absence of 18 s, and plays on. | Its request for the hinted part times out twice. Any status would be an error too, and HLS requires the hint. |
| Shaka | Three of four viewers in two runs then failed for good with "not in DTS sequence" (3014), while the workers were paused. Each had just switched between two variants that both listed the source. | At a switch it appends the open segment's first parts again. Probably Chromium's parser still holds later frames, which only a new picture size flushes. Variants that share a shed fallback would then fail too; that was not run. The small test ladder makes it switch often. |

Playlists that would hide the parts from video.js were considered, by reading the players' sources, and not built:

| Idea | Why not |
| --- | --- |
| An unknown attribute with U+2028, at which its parser's pattern for `EXT-X-PART` fails | It relies on an accident, and could break players that cannot be tested here, such as Apple's. |
| Another unused PPS in each part, so that mux.js finds no append to repeat | It changes the bytes of every low-latency stream, and the first PPS is the one in a player's initialization segment. |
