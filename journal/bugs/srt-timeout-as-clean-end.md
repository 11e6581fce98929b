# An SRT publisher's timeout ends its broadcast

**Found by** an independent test of the clients, by a model.

**How it showed.** When the server's datagrams were lost for 7 s, FFmpeg timed out and reconnected at once, but the broadcast got `EXT-X-ENDLIST` and two webhooks.

**Cause.** libsrt sends the same shutdown message for a broken connection as for a clean end.

**Fix.** A shutdown is no clean end if the caller has answered no acknowledgement for 3 s. Its packets are still delivered, and the reconnect window applies.

**Cost.** A clean end during a pause of the server of over 3 s ends the playlists only after the reconnect window.

**Test.** `TestShutdownOfACallerThatHearsNothingIsNoCleanEnd`.
