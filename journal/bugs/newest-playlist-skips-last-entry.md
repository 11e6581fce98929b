# The newest broadcast's playlist skipped a last entry

Fixed without parts. `bN-filled.m3u8`, which `master.m3u8` names, was never affected.

- **Found by** the runs of release 0.4.0, and an independent test, by a model.
- **Symptom.** If a broadcast began just after the previous one's last entry was listed, `RENDITION/index.m3u8` had that entry for 0.3 s or less.
- **Cause.** The next window replaced the ended one at its first save. It had to, since that playlist already had its end tag.
- **Fix.** A rendition's playlists without a window ID get the end tag 4 s after the last entry's deadline, by a record of its own (`KindListEnd`, format version 5).
  If a window opens before that, they list both windows, as after a reconnect (`timeline/newest.go`). Everything else ends when it did: the windows' own playlists, the source's, recordings and webhooks.
- **Cost.** Those playlists end 4 to 6 s later, which a player's buffer covers. A continued window keeps its objects 24 s longer. The dates jump at the join, as they did at the replacement.
  The audit's rule `end-tag` [changed](../test-changes.md#playlists-that-avoid-freezes).

| Other option | Why not |
| --- | --- |
| Keep the ended playlist until the next window has an entry (built, and reverted) | A history of 200 s had 206 playlists with the end tag after the next broadcast's first acknowledgement. A new viewer stops there. |
| The same without the end tag | It goes back from a playlist that had the tag. |
| Delay the next first segment | It breaks the time to list a source. |
| Delay the end of the whole window | It would merge recordings, and delay every end and a change of ladder. |

- **Open with parts.** By its source, hls.js times out a blocking reload of parts after 3.2 s, so their end is not deferred. The last entry stays until the next broadcast's first whole segment,
  which leaves a player without parts under 4 s only if that broadcast starts within about 2 s, or faster than real time.
- **Tried with parts.** Deferring their end tag too passes the expected failure's model of a polling viewer. It was not kept, and no real player was run, because by the code it harms viewers of parts at every such join.
  The ended window's part tags would leave the playlist at once, and a next window without parts would drop `PART-HOLD-BACK`, [which stops Shaka](shaka-needs-part-hold-back.md). A fix must list parts across windows.
- **Tests.** `TestNewestRenditionListsALastEntryUntilItsViewersHaveReloaded`, `TestNewestRenditionListsEveryEntryForATargetDuration` and `TestNewestRenditionContinuesAWindowWithoutAnEndTag`.
  `TestNewestRenditionWithPartsListsEveryEntryForATargetDuration` is expected to fail.
