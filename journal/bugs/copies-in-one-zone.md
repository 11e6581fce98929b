# With distant zones, both copies were often in one zone

**Found by** an independent test under load, by a model.

**Symptom.** With 40 to 80 ms between zones, 6% or more of the objects had both copies in one zone, while `under_replicated` was 0. That zone's loss lost acknowledged sources.

**Cause.** The hedge delay was too short for a distant peer, which then became suspect. "Not suspect" ranked above "other zone", the first two confirmations won, and repair counted copies.

**Fix.** [One definition](../copy-placement.md) for writes and repair, and each peer's round trip in its hedge delay. The same test then found 0 of 2,198 objects in three runs.

**Tests.** `TestDistantZonesGetEveryObjectWithoutHedges`, `TestWritesWithoutTheOtherZoneAreReportedAndRepaired` and `TestLossOfADistantZoneLosesNoSource`.
