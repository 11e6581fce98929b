# Each takeover restarts the reconnect window

**Found by** an independent test of the clients' histories, by a model.

**How it showed.** A publisher vanished, and its channel's owner was drained twice. `EXT-X-ENDLIST` came after 90 s instead of 30 s, and the 404 after 105 s instead of 45 s.

**Cause.** Instants are not stored, and a successor treated every load of a shard as the end of an outage.

**Fix.** The successor dates the last segment, or the broadcast's end, by its revision. The revision clock says for how long the cluster has served since then: a gap of 2 s in its samples is an outage, which still restarts the window.
Every estimate errs toward a later end, and a publisher has at least 3 s after a takeover. Asking whether the previous owner handed over was the alternative; it says nothing about an outage just before.

**Cost.** Snapshots of format version 3 hold the revision of the end. Before that version, a takeover after a snapshot still restarts the last 15 s.

**Tests.** `TestHandoverDelaysNeitherTheEndNorTheRemovalOfABroadcast`. `TestOutageOfTheClusterRestartsTheReconnectWindow` guards the other side.
