# An abandoned end of a drain undid a later drain

**Found by** an independent test of fault histories, by a model.

**Symptom.** Packets from server A to server B took 2.5 s. A client asked A to end B's drain, gave up after 1 s, and drained B through a third server, which confirmed it.
B then became ready again, in 2 of 2 runs, and also with 0.3.0.

**Cause.** A checked the request's age before its call to B. The call had no condition, and closing a connection recalls no packet.

**Fix.** Each request that B accepts gives its drain state a new version, even if it repeats the state. A first reads the version and its age. It answers 503 if it would reverse a request
that may be later than its own request's deadline. Otherwise it sends the version as a precondition, and B changes the state only if that still matches.
The precondition is a header, so drains work in both directions between 0.3.0 and this version, but are unprotected there. A call without the header is unconditional.

**Rejected.** Ordering the calls by the store's revision: two requests can read the same one.

**Cost.** One more round trip, within the same timeout of 3 s. Of two simultaneous, opposite requests, one can get 503.

**Test.** `TestAbandonedEndOfADrainUndoesNoLaterDrain` delays either call. The original case passes.

Release 0.4.0 replaced this mechanism, and its tests, with [conditional writes](../conditional-writes.md).
