# New ladder sizes changed a live rendition without a discontinuity

- **Found by** an independent test of the operator's tools, by a model. Release 0.3.0 has it too.
- **Symptom.** In a rolling restart, a rendition went from 284x160 to 256x144 between two entries, and `master.m3u8` changed within the broadcast. No listed entry changed.
- **Cause.** Each owner applies its own ladder, and a broadcast records no sizes.
- **Fix.** A broadcast's [session](../publish-sessions.md) stores its ladder. One that began before the upgrade gets a session with its next segment.
- **Tests.** `TestBroadcastKeepsItsLadderThroughAChangeOfOwner`, `TestBroadcastFromBeforeTheUpgradeGetsASession`.
