# An SRT publisher's timeout ends its broadcast

**Found by** an independent test of the clients, by a model.

**How it showed.** When the server's datagrams were lost for 7 s, FFmpeg timed out and reconnected at once, but the broadcast got `EXT-X-ENDLIST` and two webhooks.

**Cause.** libsrt sends the same shutdown message for a broken connection as for a clean end.

**Fix.** A shutdown is no clean end if the caller has answered no acknowledgement for 3 s. Its packets are still delivered, and the reconnect window applies.

**That fix lost frames.** An independent test of the core, by a model, paused a server for 3.6 s. A lingering caller then got every packet acknowledged and ended, but answers counted only from the second sample after a pause. A file of 3.5 s was discarded whole.
The same test found the converse: if a server resumed slowly, old answers reached a later sample, and 3 to 11 of 12 timed-out callers ended their broadcasts.
Both came from dating an answer by its arrival. It is now dated by the oldest unanswered acknowledgement, and the rule about pauses is gone.

**Cost.** A caller that ends without waiting, during a pause of the server of over 3 s, ends the playlists only after the reconnect window. The fix reads another private field of gosrt.

**Tests.** `TestShutdownOfACallerThatHearsNothingIsNoCleanEnd`, `TestOldAnswersAfterAPauseProveNoLiveCaller` and `TestShutdownThatFollowsANewAnswerAfterAPauseIsACleanEnd`.
