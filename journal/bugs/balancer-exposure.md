# HAProxy's public port serves metrics, and playback without the origin secret

**Found by** an independent test of delivery, by a model (metrics). The manual admitted the second part.

**Cause.** The rule matched on HAProxy's idea of the path, and `GET http:/metrics` has none there, while the server finds one. No rule covered `/hls/`.

**Fix.** HAProxy marks public requests with `Sparecast-Public`, and the server, which does the routing, applies both rules. Sending `/hls/` to the viewer listener instead would have broken clusters that have none.

**Test.** `TestBalancerMovesWorkersAndHidesMetrics`.
