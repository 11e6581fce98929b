# One absent broadcaster made HAProxy mark every server down

**Found by** an independent test of delivery, by a model. The [fix for a paused server](balancer-paused-server.md) caused it; 0.3.0 did not have it.

**How it showed.** With 1,000 viewers and one segment 1.8 s late, HAProxy marked all three healthy servers down. RTMP connections were closed, and other channels and the admin API got 503.

**Cause.** A channel's blocking reloads start together, so they time out together. With HTTP/1.1 a timeout closes the connection, and the health checks waited behind the retries' TLS handshakes.

**Fix.** Playlists have their own backends, with shared HTTP/2 connections. A timeout resets one stream. Absences of 6 to 25 s then mark no server down, also with servers of 0.3.0.
Retries are now cheap, so Chromium's native player gets a timeout of 2 s; it fails if a paused server delays it by 4 s.

**Tried.** HTTP/2 with `http-reuse safe`, in which a client's first request never reuses a connection. Servers went down again when the viewers reconnected after a timeout of their own.
With `always` and the default buffer, a client that did not read a playlist of 20 KB blocked other viewers. So the buffer now holds the largest playlist.

**Regression.** An independent test of this fix, by a model, showed that an `Upgrade` header, as of `curl --http2`, ended a shared connection, and a huge method blocked one. Neither is forwarded now (`TestBalancerForwardsNoUpgradeOrUnknownMethodForPlaylists`).

**Cost.** Seven backends instead of five, and buffers of 40 KiB instead of 16. A playlist request has up to twelve attempts, and gets 400 above 12 KiB of headers or 3 KiB of URL.

**Test.** `TestBalancerRetriesBlockingReloadsOnExistingConnections`, `TestBalancerIsNotBlockedByUnreadPlaylists`, `TestBalancerRetriesNativePlayerWithinOneTargetDuration`.
