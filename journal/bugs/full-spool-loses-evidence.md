# With a full spool, a ban kept no evidence

**Found by** an independent test, by a model.

**Cause.** Recordings and evidence shared one quota, and recordings had filled it.

**Fix.** Evidence has a further twentieth of the space for segments, which is within what admission leaves free. A file's name has its class, so the reserve survives a restart and a repair.
Evicting recordings instead would have removed listed segments.

**Tests.** `TestBanKeepsEvidenceWithAFullSpool`, `TestEvidenceHasItsOwnReserve`.
