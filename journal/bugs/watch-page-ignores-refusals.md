# The watch page missed a short ban and a refused recording

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** After a ban of 4 s it froze for 25 s. A recording that was deleted, banned or expired during playback showed "Buffering" without end.
- **Cause.** A session ignored 404 and 410, and hls.js retries without a limit, so no error became fatal.
- **Fix.** Every session notes a status 4xx, and the page then asks for the channel's or recording's playlist, whose answer decides. A live session that is refused and stalls ends.
- **Cost.** A ban now discards the viewer's buffer at once, so the picture is absent for the ban and the playback delay, 11 s.
- **Test.** `short-ban` and `refused-recording` in `test/players/refusals.test.js`. As an expected failure, the first limited all stalls since the ban's start to 14 s, which only a page that plays banned media can meet. It now applies that limit from the next broadcast's start, as the finder's script does.
  Without the fix, that case failed on the picture during the ban, and not on the freeze, which depends on the segment that was playing.
