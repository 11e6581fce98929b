# Clips of a banned broadcast played after a short ban

**Found by** an independent test of recordings, by a model, and an independent test of the operator's tools, by a model.

**Symptom.** For up to 0.25 s after a lift they were served, and the edge kept them. A backup just after a ban lacked the withdrawal. The first recording of a resumed broadcast returned for good.

**Cause.** Readers trusted a mark that a poll applied later, and only to the newest window.

**Fix.** The ban covers every broadcast with a segment in the `retention` before it. [Readers ask the owner](../bans-in-the-log.md) for the windows that the catalog may not have marked yet. Lists and backups do the same.

**Cost.** One call to the owner per server and lifted ban, which fails with 503 while the channel has no owner. An earlier broadcast within the retention used to return at the lift, although the evidence included it; it now stays hidden. Below format version 5, only the marks apply, as before.

**Test.** `TestShortBanWithdrawsItemsBeforeTheCatalogHasTheMark`, `TestBanCoversTheBroadcastsWithinTheRetention`. `TestBanHidesRecordingsAndItsBroadcastForGood` now lets the retention pass after its earlier broadcast.
