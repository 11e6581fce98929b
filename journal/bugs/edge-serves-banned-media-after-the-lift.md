# The nginx edge served a banned broadcast again once the ban was lifted

**Found by** an independent test, by a model.

**Symptom.** Cached segments and clips answered 200 for up to 5 minutes, while the origins refused them. So did those of a deleted channel whose name was used again.

**Cause.** The cache scope was the same before and after.

**Fix.** The scope includes the revision of the lift, and a public channel leaves the scope `public` after a ban or a recreation. Other channels keep it, so their cached segments still play while no origin answers a check.

**Test.** `TestCachedMediaStaysHiddenAfterABanOrADeletion`.
