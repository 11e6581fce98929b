# The newest broadcast's playlist skips a last entry

Open. `bN-filled.m3u8`, which `master.m3u8` names, is not affected.

- **Found by** the runs of release 0.4.0, and an independent test, by a model.
- **Symptom.** If a broadcast begins just after the previous one's last entry was listed, `RENDITION/index.m3u8` has that entry for 0.3 s or less.
- **Cause.** The next window replaces the ended one at its first save.
- **Built, and reverted.** That URL kept the ended playlist until the next window had an entry, 3.7 s later. No entry was skipped then. But a history of 200 s had 206 playlists
  with `EXT-X-ENDLIST` after the next broadcast's first segment was acknowledged, at which a new viewer stops. That is worse.
- **Rejected.** The same without the end tag goes back from a playlist that had it. Delaying the next first segment breaks the time to list a source.
- **Untried.** Listing the end tag a target duration after the last entry, so that a broadcast within that time continues the window. It delays every end, and a change of ladder.
- **Test.** The expected failure `TestNewestRenditionListsALastEntryUntilItsViewersHaveReloaded`.
