# A stopping member kept a dead one from losing its vote

**Found by** `TestPlannedStopFirstDemotesADeadMember`, once the [announcement of a stop](old-disk-defeats-proof.md) no longer hid it.

**Symptom.** C was dead, and A got SIGTERM. A waited 4 s for C's demotion, which never came, and its restart needed an operator.

**Cause.** `Close` ended A's polls at once, so A went on reporting that it reached C.

**Fix.** The polls last as long as the member. The wait also outlasts an election.

**Test.** The same, now for each role of the two members.
