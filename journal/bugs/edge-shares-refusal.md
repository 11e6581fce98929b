# The edge gave one viewer's 403 to others

**Found by** an independent test of delivery, by a model.

**Symptom.** When one token expired during a blocking reload, viewers with valid tokens got its refusal.

**Cause.** The map that exempts refusals read `$sparecast_key`, which in the updater is its own path.

**Fix.** The updater has its own map, which reads the key from the header.

**Cost.** None.

**Test.** `TestRefusedUpdateIsNotStoredForOtherViewers`.
