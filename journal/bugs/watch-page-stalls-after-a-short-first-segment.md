# In low latency, the watch page stalled at the start and omitted the end

- **Found by** an independent test of playback, by a model. Release 0.4.0 has both.
- **Symptom.** A viewer who waited on the page stalled for 0.9 to 2.2 s with GOPs of 0.7 s, and sometimes with 1.5 s. The last 0.4 to 0.9 s were never shown.

The causes are three faults of hls.js 1.7.5, traced in its debug log:

| Fault | Effect | Fix in `session.js` |
| --- | --- | --- |
| `shouldLoadParts` requires a segment to end at least the open one's duration after the first listed part. | It loaded a first segment of 1.4 s whole, and then nothing until the second was complete. | The function is true while the playlist's first segment has parts. |
| `detectEvictedFragments` reads `sn \|\| -1`, so it marks the parts of sequence number 0 as evicted. | It appended them again, which moved its timeline by a segment, and then loaded them without end. Only a channel's first broadcast has that number. | The function is skipped for those parts. |
| After an end tag, it does not resume a segment of which it has some parts. | The last part arrives with the tag. | The page hides the tag until that part is buffered, for at most 1.5 s and a reload. |

- **Runs.** Five viewers each, with GOPs of 0.33, 0.7 (with and without B-frames) and 1.5 s: none of the 20 stalled for 0.3 s, and all showed the last frame.
- **Failed.** Enabling part loading after the whole first segment stalled 2 of 5 viewers. The video's buffer ends 7 ms before the audio's, so hls.js kept choosing that segment, whose parts it had not loaded.
- **Cost.** Two private functions of the bundled hls.js are wrapped, so `make update-hls` needs a run of the test.
- **Test.** `parts-start-and-end` in `test/players/lowlatency.test.js`. It fails in all three ways without the fixes.

## Other pages

An unchanged hls.js has the same faults. Of six viewers that joined a channel's first broadcast at its first playlist, one stalled for 1.1 s and one stopped. Both played `source/filled.m3u8`; the three on `master.m3u8` did not stall.
`parts-stock-start` in `lowlatency.test.js` expects that failure. In 8 of 8 runs it stalled for 0.6 to 1.8 s, and requested the first part 3 to 11 times.

| Option on the server | Result |
| --- | --- |
| Hold `filled.m3u8` until a part follows sequence number 0 | Built and removed. None of four viewers stalled, but two still appended the first segment again, one of them seven times, since the buffer ended before it. |
| List no parts of sequence number 0 | By the source, every early viewer would then meet the first fault. |
| Start a channel at sequence number 1 | Not built: it changes every channel's acknowledgements, and avoids only the second fault. |
| List the end tag one reload after the last part | Not built: the playlists, recordings and webhooks of a window end by one record. |
