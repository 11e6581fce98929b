# Behind HAProxy, a long recording's playlist blocked live playlists

**Found by** an independent test of delivery, by a model, and an independent test against specifications and defaults, by a model.

**Symptom.** Other channels' reloads were late by up to 20 s while viewers read such a playlist slowly.

**Cause.** Every `.m3u8` used shared HTTP/2 connections, which an unread response above `tune.bufsize` blocks. A recording's exceeds that after an hour.

**Fix.** Paths under `r~` use the backends of segments.

**Cost.** Each such request has a connection of its own.

**Test.** `TestBalancerSharesNoConnectionWithARecordingsPlaylist`.
