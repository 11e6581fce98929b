# The first segment of push had no parts

- **Showed:** a low-latency broadcast by `push` appeared after 8 s, against 4.5 s by RTMP, and a takeover by it removed the playlists' parts for one segment.
- **Cause:** the first keyframe was cut before the cluster had answered that it takes parts.
- **Fix:** that keyframe waits for the answer: for 0.3 s on a live input, and for 2 s at a takeover.
- **Test:** `TestPartsOfPushContinueThroughTheFailureOfItsServer`, `TestPushThatTakesOverKeepsThePartsOfThePlaylists`.
