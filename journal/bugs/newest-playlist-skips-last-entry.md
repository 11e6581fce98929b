# The newest broadcast's playlist skipped a last entry

- **Found by** the runs of release 0.4.0, and an independent test, by a model.
- **Symptom.** If a broadcast began just after the previous one's last entry was listed, `RENDITION/index.m3u8` had that entry for 0.3 s or less.
- **Cause.** The next window replaced the ended one at its first save, although it had no entry to list for another 3.7 s.
- **Fix.** That URL keeps the ended playlist until the next window has an entry in the rendition. A blocking reload of a later entry waits for the new window, as before.
- **Rejected.** Delaying the next first segment, or the end tag, by a target duration: the first breaks the time to list a source, and the second stalls low-latency players at every end.
- **Cost.** A viewer who opens that URL in those 3.7 s gets the ended playlist. In low latency the time is about 1 s, which needs blocking reloads. `bN-filled.m3u8` is exact for any client.
- **Tests.** `TestNewestRenditionListsTheEndedBroadcastUntilTheNextHasAnEntry`.
