# After a restore, the edge served a banned broadcast again

**Found by** an independent test of delivery, by a model.

**Symptom.** Cached segments and clips answered 200 for up to 5 minutes.

**Cause.** The restored channel lacked the marks that had moved it out of the scope `public`.

**Fix.** Every scope includes the channel's ID, which a restore draws anew.

**Cost.** The edge's cache is cold once, at the upgrade.

**Test.** `TestCachedMediaStaysHiddenAfterABanOrADeletion`.
