# Viewers resume without a reserve after a long reconnect (open)

- **Found by** the project's player tests: `long-reconnect` failed in two of three runs. The first failure was wrongly attributed to busy cores.
- **Symptom.** After an absence of 18 s, Shaka stalled for another 0.7 to 3.7 s in all, and Chromium's native player for 0.6 to 2.5 s. The limit is 0.5 s. The other six players passed.
- **Cause.** The source's playlist is not held after a reconnect. Shaka's log shows that it resumed with one segment, and ran out just before every second one that followed.
  The native player resumed about 4 s after the first save, and stalled when a gap held its aligned playlist until 5.5 s after a later one. The stalls of the viewers that are held to a rendition were not traced.
- **No fix was tried.** Holding the source until the first deadline, as the renditions are, would give that reserve, but prolongs a blocking reload that is [already near its limit](players.md#viewers-who-wait-or-sit-through-a-reconnect).
- **Test.** `TestViewerOfTheSourceHasAReserveAfterALongReconnect`, expected to fail. It shows only Shaka's cause.
