# A new broadcast removes an entry that no viewer has seen

**Found by** an independent test of fault histories, by a model. Releases 0.3.0 and 0.3.1 have it.

**Symptom.** An encoder ended its broadcast and restarted at once. The last rendition entry was listed for 0.5 s, and 6 or 7 of 8 viewers that reloaded every 4 s never saw it.
A blocking reload can miss it during a fault. The source playlist lists its segment for at least 3.7 s, and the removed segments stay readable.

**Cause.** A playlist with `EXT-X-ENDLIST` gets no further entry, so the next broadcast's first segment removes the whole window, however recent its last entry is.
That segment must be listed within 8 s under the same URL, so no design keeps the ended playlist for its 15 s, or an entry for its 24 s.

**Tried.** The owner held the first segment until the last entry had been listed for 4.5 s. That [lost frames and outlasted bans](held-first-segment.md), which is worse, and was undone.

**Rejected.** A later `EXT-X-ENDLIST` would leave the source playlist of every broadcast unchanged for 8 s, beyond the 6 s of RFC 8216.
Serving the ended window after the new segment's acknowledgement would show a live channel as ended.

**Fix.** `master.m3u8` names [URLs of one window](../url-scheme.md), and an ended window stays under them for its 15 s. The URLs without a window still follow the newest.

**Tests.** `TestNextBroadcastLeavesTheLastEntryListedForAReload`, `TestEndedWindowOutlivesItsSuccessor`.
