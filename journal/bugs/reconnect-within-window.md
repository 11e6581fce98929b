# A reconnect after 27 s ended the broadcast

**Found by** an independent test of publishing clients, by a model.

**Symptom.** FFmpeg was killed and started again after 27 s. At 30 s the playlists ended and `broadcast.ended` was posted, while it had been sending for 3 s.

**Cause.** The reconnect window ran from one saved segment to the next, and a stream's first segment takes at least 4 s.

**Fix.** Until its first save, a stream announces itself to the channel's owner every second. Each announcement postpones the timeout by 4 s, to at most 20 s beyond the window.
Nothing is stored: the repetition informs a new owner. The call is made from cluster format version 3 on, because older owners lack it.

**Rejected.** A longer timeout for all would delay the end of every abandoned broadcast.

**Cost.** About five calls per connection. A publisher of numbered segments has no connection; its next segment must arrive within the window.

**After a crash.** The window started at the last saved segment, so a publisher whose server crashed had up to 4 s less. FFmpeg that reconnected after 29 s found 12 of 12 broadcasts ended; now none.
The owner dates a server's failure by its last heartbeat. If one failed before the channel's next segment was due, plus 1 s, the window starts there. Every server sees the heartbeats, so nothing is stored.
The owner does not know which server had the publisher, so any broadcast that is abandoned in those 5.5 s ends that much later. A server that starts after the failed one has returned does not know of the failure.

**Tests.** `TestConnectedPublisherExtendsTheReconnectWindow`, `TestReconnectWindowCountsFromTheCrashOfTheServer`, `TestOnlyAFailureBeforeTheNextSegmentMovesTheReconnectWindow`.
