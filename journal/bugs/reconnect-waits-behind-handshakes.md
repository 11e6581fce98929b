# A live channel's reconnect waited behind viewers' handshakes

- **Found by** an independent test of the core under overload, by a model. Release 0.4.0 does not have it.
- **Symptom.** Viewers opened 600 TLS connections a second to three servers of 0.2 cores. A live channel's next index 0 got no answer for 33 s, and its playlists ended. Other sources took 0.5 s.
- **Cause.** The request queue took every index 0 for a start, and starts came after the handshakes beyond their share, of which there can be any number.
- **Fix.** Index 0 of a live channel is a source. Other starts precede those handshakes, like every other transfer.
- **Cost.** A flood of starts can delay the handshakes beyond their shares.
- **Tests.** `TestFirstSegmentPassesAFloodOfHandshakes` and `TestReconnectOfALiveChannelIsQueuedAsASource`.
