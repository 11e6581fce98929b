# Chromium's native player fails at its start behind the edge

**Found by** the project's player tests: one start in 20.

**Cause.** The cached `aligned.m3u8` was older than a fresh `start.m3u8`, so it had no further entry, which is fatal for that player.

**Fix.** Those views are `private`, and the edge passes the player's requests through.

**Cost.** One origin request per such viewer every 4 to 8 s.

**Test.** "gives Chromium's native player no cached playlist" in `test/players/edge.test.js`.
