# The steps to add a member stopped a cluster that had only one

**Found by** an independent test of the fixes to etcd, by a model.

**Symptom.** The manual said to restart the servers with the new list, and then to start the new member. The only member did not resume, and asked for an operator until every added member ran.

**Cause.** That member cannot tell its current disk from a copy made before the group grew. With such a copy, resuming alone would drop every commit since. So the wait is right, and the steps were wrong.

**Fix.** The manual now starts the new member first, for every size of group. After the old order, `sparecast status` gives the reason and names the members to start.

**Rejected by reasoning.** Skipping the proof for a group of one, or recording the planned stop on the disk: an old copy has that record too.

**Cost.** None.

**Tests.** `TestMembersAreAddedToAHealthyGroup` and `TestOnlyMemberNamesTheAddedMembersThatItWaitsFor`.
