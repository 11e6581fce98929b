# The edge logged an alert for nearly every blocking reload

**Found by** an independent test of clients and connectors, by a model.

**Symptom.** `ignore long locked inactive cache entry` appeared about once a second for five playlists.

**Cause.** Entries became inactive after 3 s, and a reload holds one for up to 12 s.

**Fix.** They stay for 15 s.

**Cost.** Five times as many small files, and a key zone of 256 MB instead of 64 MB.

**Test.** `TestPlaylistEntriesOutlastTheLongestBlockingReload`.
