# Shaka froze on parts with half the source's frame rate

- **Showed:** with a source of 60 fps and the default ladder, Shaka on 160p30 stalled for 29 of 40 s.
- **Cause:** after a part with an odd frame count, the rendition's first DTS was one source frame later than the playlist said. Shaka then changes its offset and aborts the buffer, and Chromium drops frames up to the next keyframe.
- **Fix:** a rendition's part starts at the first DTS of the source's. Two runs with six viewers each had no stall. Through pauses of all workers, hls.js had none in one run, and one of 7.6 s in another on busy CPUs, [as it can before a short part](hlsjs-stops-before-a-short-part.md).
- **Test:** `TestPartsHaveTheSourcesPicturesTimestampsAndAudio`.
