# A reconnect after 27 s ended the broadcast

**Found by** an independent test of publishing clients, by a model.

**Symptom.** FFmpeg was killed and started again after 27 s. At 30 s the playlists ended and `broadcast.ended` was posted, while it had been sending for 3 s.

**Cause.** The reconnect window ran from one saved segment to the next, and a stream's first segment takes at least 4 s.

**Fix.** Until its first save, a stream announces itself to the channel's owner every second. Each announcement postpones the timeout by 4 s, to at most 20 s beyond the window.
Nothing is stored: the repetition informs a new owner. The call is made from cluster format version 3 on, because older owners lack it.

**Rejected.** A longer timeout for all would delay the end of every abandoned broadcast.

**Cost.** About five calls per connection. A publisher of numbered segments has no connection; its next segment must arrive within the window.

**Open.** The window starts at the last saved segment, so after its server's crash a publisher has up to 4 s less, counted from the disconnect.
Two promises conflict there: the broadcast ends 30 s after its last segment, and a reconnect within 30 s causes no event. The first is kept,
because the owner does not know when the crash happened. `TestReconnectWindowCountsFromTheCrashOfTheServer` is expected to fail.

**Test.** `TestConnectedPublisherExtendsTheReconnectWindow`.
