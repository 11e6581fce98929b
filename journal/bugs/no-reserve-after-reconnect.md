# Viewers resumed without a reserve after a long reconnect

- **Found by** the project's player tests: `long-reconnect` failed in two of three runs. The first failure was wrongly attributed to busy cores.
- **Symptom.** After an absence of 18 s, Shaka stalled for another 0.7 to 3.7 s in all, and Chromium's native player for 0.6 to 2.5 s. The limit is 0.5 s.
  The traced runs that passed had a hole of 30 to 60 ms in the buffer at the reconnect, which both players cross only some seconds later.
- **Causes.**
  1. The source's playlist was not held after a reconnect, so its viewers resumed with one segment.
  2. That exception also covered the source's aligned views, although they advance with the renditions.
  3. Renditions resumed exactly at the deadline. That left nothing for a later gap's download, which Shaka starts up to 2 s after the reload, or for a poll interval of 4 s.
- **Tried.** Holding the source for 3.7 s and its aligned views for 5.5 s: two of four runs still failed, mostly by the third cause.
  With the renditions held for 8 s, Shaka and the native player passed, but `hlsdemux` stalled for 4 s in one of five runs, as in one of three before.
  It reloads 4 s after a response, so any hold below 9.5 s leaves it no margin at a gap.
- **Fix.** After an absence of 7 s or more, renditions and aligned views are held for 10 s, and the source's `filled.m3u8` for 7 s, which is within 8 s unless a server fails.
  After a shorter one, only the second cause is corrected: viewers still have a buffer, and a hold would make the source's blocking reloads time out.
  A hold delays a response and never changes its content, so playlists stay append-only. The owner derives the absence from the times of two saves, and no format changes.
- **Cost.** After such an absence, a viewer's one stall is up to 7 s longer on the source and 4.5 s on a rendition, and one more blocking reload can get 503. Several short absences are not added up.
  Two of five adaptive Shaka viewers later jumped 6.5 s toward the live edge, without a stall, as they switched back to the source. None of seven did with the shorter holds. The reason was not traced.
  An independent test of the fix, by a model, paused a server during the hold. The source's `filled.m3u8` then took up to 12.3 s through a proxy, against 2.3 s without the hold; `index.m3u8` was on time.
  The hold was kept, because that needs a failure within 7 s of a long absence, and the stalls needed none. It is [an open bug](held-source-after-failure.md).
- **Runs.** Eight of eight passed on five cores, one behind nginx, with absences of 17 to 20 s and three to eight players. With 18 Shaka viewers on overloaded cores, all cases failed with and without the fix; with it, the six logs that were kept show dropped frames but no second empty buffer.
- **Tests.** `TestViewerOfTheSourceHasAReserveAfterALongReconnect`, `TestResumeTimesAfterAReconnect`, `TestHeldSourceIsServedWithin8SecondsOfItsSave`, and the player case `long-reconnect`.
- **Open** after an absence of under 7 s, by the third cause. `TestRenditionResumesWithAReserveAfterAShortAbsence` is expected to fail.
