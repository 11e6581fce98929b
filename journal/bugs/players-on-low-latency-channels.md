# Players that fail on low-latency channels (open)

Found by the cases `*-low` of `test/players/players.test.js`, which expect these failures.

| Player | Symptom | Cause |
| --- | --- | --- |
| video.js 8.24.1 | Plays about half of each GOP, and stalls. | Its buffer keeps only the first two parts after a keyframe; probably its transmuxer needs a keyframe for each append. No request tells it from hls.js. `llhls: false` makes it ignore parts. |
| FFmpeg, mpv, GStreamer | Joining at the first segment, they stall once for 2 to 5 s, and `hlsdemux2` never starts. Later joins play. | The playlist answers with one entry, because viewers of parts would otherwise wait 8 s longer. |
| Shaka | With a test ladder of under 300 kbit/s, it sinks to the lowest variant on loopback. With a source of 3 Mbit/s it did not. That failed `owner-killed-gop60-low` once, which does not expect it. | Not traced. |
| Shaka | Froze once for 1.5 s at a fallback to a source with B-frames. Ten such fallbacks at 720p did not repeat it. | Not traced. |
| Shaka | After an absence of 18 s it reported errors 1003 and 3014. That run was the only one, and the machine later stalled. | Not traced. |
