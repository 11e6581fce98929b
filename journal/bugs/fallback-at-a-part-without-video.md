# A fallback that started at a part without a video frame got 404

- **Found by** reading, and confirmed by its test. No release had it.
- **Cause:** a rendition with half the source's frame rate omits the only frame of some parts, as in a still screen. Joining the preroll required a frame, so that part and its whole segment failed.
- **Fix:** such a part gets the reference frames that the later parts need, one tick apart. FFmpeg decodes the result; it was not played in a browser.
- **Test:** `TestFallbackThatStartsAtAPartWithoutVideoDecodes`.
