# FFmpeg's default probe misses the source while a rendition is late

- **Found by** the player tests, which then got `-analyzeduration 10M`. A review of changed tests, by a model, noted that no test showed it.
- **Symptom.** FFmpeg opens `master.m3u8` and reports "Could not find codec parameters" for the source. It then plays a rendition instead.
- **Cause.** FFmpeg starts each variant three entries before its own end, and probes 5 s in the order of the timestamps. While a result is over 4 s late, the source starts 8 s after that rendition.
- **Tried.** With the aligned playlists of Chromium's native player, the test passes. That was not kept: FFmpeg differs from other players only in `User-Agent`, which shared caches cannot use as a key, and aligning for everyone would make the source wait for the renditions.
  With FFmpeg 5.1, the test still failed with `EXT-X-START` in the source's playlist or in all, with `HOLD-BACK=16` for the source, and with the variants in reverse order.
  It passed with the late renditions' windows cut to two entries, but HLS requires three target durations.
  Holding `master.m3u8` while the source is two ahead was not built: that would delay every player's join, and an edge serves a copy that is up to 2 s old.
- **Fix.** As a variant, the source lists at most 4.75 s, or one segment, beyond the renditions. Nothing changes while 4 s segments have their results within 4 s. With segments of 2.4 to 3.7 s or slow workers, it lists up to 1.3 s later, and behind a late rendition until that one's deadline.
- **Test.** `TestFFmpegFindsASourceThatIsTwoSegmentsAhead`. `TestFFmpegFindsASourceThatIsOneSegmentAhead` is its control.
