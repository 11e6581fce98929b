# AAC with ADTS headers in RTMP was silent

- **Showed:** the stream was accepted, and no sound could be decoded from any rendition.
- **Cause:** each payload got a second ADTS header. Without a sequence header, it was dropped.
- **Fix:** RTMP converts [every framing](../rtmp-framing.md).
- **Tests:** `TestEveryFLVFramingKeepsPicturesAndSound`, `TestEveryHEAACSignallingGivesTheCoreConfig`.
