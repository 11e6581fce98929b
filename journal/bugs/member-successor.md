# Adding a dead member's successor stopped the cluster

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With c of a, b and c dead, the documented steps add d to the list and restart a and b. No server was ready from a's restart on, and after d's start the group asked for an operator.

**Cause.** Beside a dead member every restart needs a recovery. That refused lists that differ, needed three of the four listed members, and counted the empty d as a disk that may have lost a commit.

**Fix.** A recovery now takes the union of the reachable members' lists, so a shorter list cannot skip the proof. While any member is unreachable, it leaves out those that the newest log has never known;
they join afterwards, one at a time. The leader no longer gives such a member a placeholder, and it counts toward neither the required voters nor the majority at which running members stop for a recovery.
Only a first start still needs equal lists.

**Rejected by reasoning.** Letting the voters recover without a majority of the members: with five members, two recoveries could then both commit after partitions alone.

**Cost.** None measured. Reports have one more field. A recovery that 0.3.0 leads follows the old rules.

**Tests.** `TestSuccessorOfADeadMemberIsAdded` and `TestShorterMemberListNeedsProof`.
