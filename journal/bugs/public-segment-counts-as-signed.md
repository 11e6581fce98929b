# A segment that followed the change to public needed a token

**Found by** an independent test of the fixes of access control, by a model. Never released.

**Symptom.** An upload within 0.2 s of the response answered 403, and became a signed recording of its own.

**Cause.** Its key had the revision of the server's last heartbeat, which preceded the change.

**Fix.** An uploaded segment's revision is at least the end of the last signed period that its authentication saw. A stream's first object is written later than a heartbeat.

**Cost.** None. A server whose registry lags still errs toward signed.

**Test.** `TestSegmentThatFollowsTheChangeToPublicNeedsNoToken`.
