# The nginx edge failed media playlists at a broadcast's start

**Found by** an independent test of delivery, by a model.

**How it showed.** With segments of 4.4 s, a rendition's `filled.m3u8` got 504 after 12.0 s; a server answered after 12.4 s. With one server dead, so did the playlists of Chromium's native player, which need 16 s.

**Cause.** An origin waits first for `master.m3u8` and then for the media playlist. The edge's time limit and its number of attempts covered one wait.

**Fix.** After a failed pass over the origins, the edge makes a second one. Both cases then get 200.

**Cost.** If no origin answers, 504 comes after 22 to 24 s instead of 12 to 18 s.

**Test.** `TestProxiesWaitForPlaylistsAtBroadcastStart`.
