# hls.js fails where an open-GOP source stands in for a rendition (open)

- **Found by** an independent test of the video fixes, by a model. Release 0.3.0 has it too.
- **Symptom.** With x264's `open-gop=1` at 30 fps and all workers paused for 8 s, hls.js in Chromium stopped at the fallback with a fatal decode error. mpv and FFmpeg lost 9 to 17 frames. A closed GOP played whole.
- **Cause.** The fallback changes the resolution without an IDR picture.
- **Fix and test.** None, for lack of time.
