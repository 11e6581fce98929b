# One undeletable item stops the other purges

**Found by** an independent test of the operator's tools, by a model, from the code. A unit test reproduced it.

**How it showed.** While the archive refused to delete one item, as with a legal hold, deleted and expired ones stayed. The status did report the error.

**Cause.** The first error canceled the pass, and each pass met that item again.

**Fix.** A pass continues until 64 items have failed. Items that have failed before come last, in random order.

**Cost.** An archive that refuses everything gets about 70 attempts a minute instead of 8.

**Test.** `TestLockedItemsStopNoOtherPurge`.
