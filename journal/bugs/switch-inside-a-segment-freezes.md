# A switch between renditions with parts froze the picture

- **Showed:** Chromium froze for 2 s after some switches.
- **Cause:** a streamed rendition had one keyframe per segment. When a player replaces buffered frames, Chromium waits for the new rendition's next keyframe.
- **Fix:** a stream has an IDR picture at each keyframe of the source. The FFmpeg program misses those with an odd index in a rendition of half the frame rate.
- **Test:** the keyframe assertions in `internal/encoding/ffmpeg/stream_test.go`.
