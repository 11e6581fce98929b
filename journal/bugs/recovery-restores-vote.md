# A recovery gave a dead member its vote back

**Found by** an independent test of storage, by a model.

**Symptom.** C was dead and had no vote. A restarted, and B restarted just after the recovery's election. The group asked for an operator.

**Cause.** A recovery gave every unreachable member a voter that never runs, so that its first commit needs a majority of all members. Until the new leader had demoted it, no proof was possible.

**Fix.** An unreachable member becomes a learner, unless the quorum of the new voters would be below a majority of the members. Two voters of three members, and four of five, already need that majority.
Three of five, or of four, still get a fourth voter for the moment until its demotion.

**Cost.** None.

**Tests.** `TestRecoveryGivesADeadMemberNoVote` and `TestFirstCommitOfARecoveryNeedsAMajorityOfTheGroup`.
