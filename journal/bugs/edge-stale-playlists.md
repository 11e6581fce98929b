# The nginx edge serves stale playlists

**Found by** an independent test of delivery, by a model.

**How it showed.** With several viewers, an edge kept answering 404 or with the previous broadcast's `EXT-X-ENDLIST` for seconds after a start. One that was cut off from the origins served a banned channel for as long as it was polled.

**Cause.** `proxy_cache_use_stale updating` has no age limit, and an update can take 12 s and be followed by the next. `inactive=3s` was meant as the limit, but every request resets it.

**Fix.** Nothing stale is served. nginx's cache lock collapses only new keys, so the misses of an expired entry go to a key that holds the current second, and share one update.
That response is never older than an earlier one: a miss in second S means that the entry was last written before S - 1.

`stale-while-revalidate` would bound the age, but the origin would have to send it to every CDN, and the requests after the bound would still not be collapsed.

**Cost.** A request that arrives during an update waits for it, in steps of 500 ms. A miss takes one more loopback request and one more cache file. In single runs by an independent tester, the edge needed 16 to 24% more CPU, and with a paused origin 24% of plain reloads waited over 0.4 s, against 1.6%. Its peak rate was not measured again.

**Test.** `TestExpiredPlaylistIsNotServedDuringItsUpdate`.
