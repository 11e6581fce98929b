# A member's death during another's planned restart needed an operator

**Found by** an independent test of storage, by a model.

**Symptom.** C was killed just as A closed its etcd listener after SIGTERM. A returned with its disk and B had kept running, yet the group asked for an operator.

**Cause.** A gives up its vote by a commit after it has stopped, which needs both B and C. Without that commit, its restart looked like a crash with a possibly old disk.
By reading, the same held for each step of A's rejoin: a removed learner and an uncommitted promotion both counted as unknown roles.

**Fix.** If the commit fails, A tells the others where the log of its identity ends. They keep that in memory. A member whose log reaches that position has lost nothing that the identity acknowledged,
so it is no suspect. A process says the same about a learner that it has run. The log's roles now distinguish a member without a vote, an identity that may have one, and a member that never joined.

**Rejected by reasoning.** Giving up the vote before the stop only moves the window: C can die between the removal and the placeholder. Staying for the recovery makes two outages of one.

**Cost.** A planned stop that keeps its vote reads its log once more, and waits up to 1 s for unreachable members.

**Reverted.** An old disk [could defeat that proof](old-disk-defeats-proof.md), so this case needs an operator again.

**Tests.** `TestMemberDiesBeforeAStoppingOneHasGivenUpItsVote` and `TestNoStepOfAPlannedRestartHasProof`.
