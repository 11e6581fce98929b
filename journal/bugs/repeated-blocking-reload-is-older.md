# nginx answers a repeated blocking reload with an older playlist (open)

- **Found by** a review of the manual's caveats, by a model.
- **Symptom.** The edge returns the playlist with entry N + 1 to one viewer, and then the one that ends with N to a blocking reload of N. Each viewer's own playlists still only grow, since it asks for the entry after its last.
- **Cause.** The blocking reloads of one entry share the origin's cached answer, and those that saw one version of the playlist share one update (`sparecast.conf`).
- **Open.** No fix was tried. Without that sharing, each late viewer's reload would reach the origin.
- **Test.** `TestRepeatedBlockingReloadGetsNoOlderPlaylist` is expected to fail.
