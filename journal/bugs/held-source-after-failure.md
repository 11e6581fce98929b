# A failure can add to the source's hold after a long absence

- **Found by** an independent test of [the hold](no-reserve-after-reconnect.md), by a model. Release 0.3.0 does not have it.
- **Symptom.** After a broadcaster's absence of 7 s or more, with one server paused, `source/filled.m3u8` served the first new segment up to 12.3 s after its upload through a proxy.
  In virtual time it takes 8.2 s if the upload goes to the paused server, 10.1 s if a reload with HAProxy's timeout does, and at most 7.7 s if only the owner changes.
- **Promise.** `index.m3u8` stays within 8 s, and the guarantees name only that playlist, as in 0.3.0. But players read `filled.m3u8`, which in 0.3.0 kept the 8 s after a reconnect. For them promise 1 is narrower.
  Renditions resume after 10 s instead of 5.5 s. That narrows a promise of 0.3.0; their deadline and `index.m3u8` are unchanged.
- **Cause.** The hold of 7 s counts from the save. It leaves 1 s, but a retried upload costs more, and HAProxy up to 5 s.
- **Why both cannot hold.** A viewer with an empty buffer plays a segment once it is served, so its reserve equals the hold. A switch to a rendition with a gap needs the deadline of 5.5 s plus a download. A hold that leaves room for HAProxy's timeout is below 3 s.
- **Tried.** Shorter holds in the player case `long-reconnect`, on three cores of a busy machine. The limit for later stalls is 0.5 s.

  | Hold | Players choose their variant | Shaka resumes on the source, and then switches to a rendition |
  | --- | --- | --- |
  | 2.8 s | Shaka stalled for 2.6 s (one run). | Not run |
  | 5.5 s, enough for a retried upload | No stall (two runs) | 4 of 4 viewers stalled for 0.8 to 1.1 s (one run). |
  | 7 s, kept | No stall (three runs) | None of 4 stalled (one run). |

  In a first pair of runs for the last column, only hls.js switched. Nobody stalled with 5.5 s. With 7 s all five viewers stalled for 0.3 to 1.0 s, also those on the source; the machine's load was about 50, and the cause was not traced.
  A [shorter timeout in HAProxy](balancer-paused-server.md) had caused regressions, and 2 s would still exceed the limit.
- **Fix.** `master.m3u8` now refers to `source/bN-filled.m3u8`, so no player switches from `source/filled.m3u8`, whose hold is 2.5 s. The variant keeps 7 s, for the table's reason, and a failure still adds to that.
- **Tests.** `TestHeldSourceIsTimelyAfterAFailedUpload` and `TestHeldSourceIsTimelyBehindABalancer` now pass, as does `TestSourceAfterALongAbsenceIsServedWithin8SecondsOfItsUpload`.
- **Why the renditions' 10 s stay.** `TestRenditionResumesAtItsDeadlineAfterALongAbsence` asks for 7 s. A player that polls every 4 s can miss an entry just before its listing at 3.7 s, and gets it at 7.7 s, so 7 s stall it without any gap.
  [Waiting for a late entry](players-without-parts-stall.md) does not lower the worst case of 9.5 s either: a reload that waits for the next entry also withholds the one that it had missed. This is calculated; no player was run.
