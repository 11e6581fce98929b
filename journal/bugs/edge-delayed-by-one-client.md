# One client of the nginx edge delays the playlists of others

**Found by** an independent test of delivery, by a model.

**How it showed.** Blocking reloads for many entries that were already listed delayed other viewers' reloads by more than a segment.

**Cause.** Each value of `_HLS_msn` updated the playlist's entry, one at a time, behind a lock that nginx polls every 500 ms.

**Fix.** The origin's 304 now has the playlist's ETag, and all blocking reloads that saw one ETag share one update. The update is at least as new as that version, so no response goes backward.
With the same client at 1,400 requests/s, other viewers' reloads returned within 0.2 s of the listing.

**Test.** `TestConcurrentReloadsShareOneUpdate`.
