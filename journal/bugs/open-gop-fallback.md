# Players failed where an open-GOP source stood in for a rendition

- **Found by** an independent test of the video fixes, by a model. Releases 0.3.0 and 0.3.1 have it.
- **Symptom.** With x264's `open-gop=1` or `intra-refresh=1` and all workers paused for 8 s, hls.js and video.js stopped with a decode error. Shaka and Chromium's native player skipped the fallbacks.
- **Cause.** The fallback changed the resolution without an IDR picture, and its first pictures referred to frames that the player never had.
- **Fix.** The origin [generates an IDR picture](../fallback-idr.md), and adds the previous GOP's reference frames.
- **Tests.** `TestFallbackAtARecoveryPointStartsWithAnIDRPicture`; the cases `recovery-points` of `make test-players`.
- **Five B-frames in a row** froze Shaka and the native player for longer, by [another cause](../fallback-idr.md#five-b-frames). The case `five-b-frames` covers it.
