# A takeover refuses short segments for 11 s

**Found by** an independent test of the clients' histories, by a model.

**How it showed.** A real-time publisher of 0.2 s segments got 429 for 11 s after its channel's owner was killed or drained.

**Cause.** The window does not slide for 12 s after a takeover, and the rate limit counted the window's entries.

**Fix.** The limit counts the segments saved in the last 24 s. The window may reach 192 entries in those 12 s, and slides beyond that also if takeovers follow each other.

**Cost.** A snapshot of such a channel is up to half as large again.

**Test.** `TestTakeoversRefuseNoRealTimeSegmentAndBoundTheWindow`.
