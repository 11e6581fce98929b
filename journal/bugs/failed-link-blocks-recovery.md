# Beside a failed link, a member's crash stopped the cluster

**Found by** an independent test of the fixes to etcd, by a model. It was in no release.

**Symptom.** The link between the leader and one follower failed. Then the third member crashed, and restarted with its disk. All three stayed stopped; two asked for an operator, and the third refused `server recover`.

**Cause.** The follower [keeps its vote](gradual-leader-partition.md) while another member reaches it. The member with the newest log could not reach that voter, so it had no proof. The third member saw all logs, but only the newest may lead a recovery.

**Fix.** A member that lacks a proof asks those that it reaches to fetch the other members' reports. It does so twice, as it does with its own, so that all were true at one instant.
The member behind the failed link becomes a learner, and rejoins once it reaches the leader.

**Rejected by reasoning.** Demoting the follower after a longer timeout leaves the bug for that long. Forwarding every poll lets a member count toward a majority although it cannot fetch its invitation.

**Cost.** While it waits for an operator, the member with the newest log notices another's return up to 1 s later. There is one more peer route; a member of 0.3.0 forwards nothing.

**Test.** `TestRecoveryProceedsBesideAFailedLink`. With real packet loss, writes resumed 2.1 to 3.2 s after the restart, in three runs.
