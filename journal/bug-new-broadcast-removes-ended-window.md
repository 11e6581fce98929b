# A new broadcast removed an entry that no viewer had seen

**Found by** an independent test of fault histories, by a model.

**Symptom.** An encoder ended its broadcast and restarted at once. The last rendition entry was listed for 0.5 s, and 6 or 7 of 8 viewers that reloaded every 4 s never saw it.

**Cause.** A playlist with `EXT-X-ENDLIST` gets no further entry, so the next broadcast's first segment removes the whole window. It did so however recent the last entry was.

**Fix.** The owner holds that segment's request until the last entry has been listed for 4.499 s, the longest reload interval (`Channel.MustDelay`).
The removed segments stay readable as usual. A new owner takes the last segment's deadline for the time of the listing, so nothing new is stored.

**Rejected.** A later `EXT-X-ENDLIST` would leave the source playlist of every broadcast unchanged for 8 s, beyond the 6 s of RFC 8216, and needs a new record.
Serving the ended window beside the new one needs two windows in the snapshot, and would hide the new source just as long.

**Cost.** A first segment that arrives in those 4.5 s is acknowledged and listed at their end, which leaves 3.5 s of the promised 8 s for a failure.
The next broadcast still replaces an ended window before its 15 s are over.

**Test.** `TestNextBroadcastLeavesTheLastEntryListedForAReload`.
