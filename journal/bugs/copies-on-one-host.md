# Two servers on one host got both copies

**Found by** an independent test of the defaults, by a model.

**Symptom.** With four servers on three hosts and no zones, one host's loss left 7 of 24 acknowledged segments unreadable. `under_replicated` had been 0.

**Cause.** Placement knew only zones, and an empty zone counted as distinct.

**Fix.** A write needs [two hosts](../copy-placement.md) if the registered servers span two, and a drain must leave two. The status of a cluster on one host says so.

**Tests.** `TestWritesAndHedgesKeepCopiesInTwoDomains`, `TestCopiesOnOneOfTwoHostsAreNeverConfirmed` and `TestDrainMustLeaveTwoHosts`.
