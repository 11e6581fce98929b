# The nginx edge served a banned broadcast again once the ban was lifted

**Found by** an independent test, by a model.

**Symptom.** Cached segments and clips answered 200 for up to 5 minutes, while the origins refused them. So did those of a deleted channel whose name was used again.

**Cause.** The cache scope was the same before and after.

**Fix.** The scope includes the channel's ID and the revision of the lift.

**Test.** `TestCachedMediaStaysHiddenAfterABanOrADeletion`.
