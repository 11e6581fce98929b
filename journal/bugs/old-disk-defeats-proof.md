# An automatic recovery could drop confirmed commits after three failures

**Found by** the developers, by reasoning ([the proof](../metadata-dead-member.md#the-proof-as-built)). Tests reproduced each variant before its fix.

**Symptom.** A commits with one member. It then returns with its disk from before that recovery, reaches only the other member, and they resume without those commits.

| Variant | Cause | Fix |
| --- | --- | --- |
| A has no vote, and resumes with B while C is cut off. | One witness beside one unreachable voter counted as proof. | It no longer does. |
| The same, but A has kept its vote. | A's announcement of its stop made its old disk a witness. | The announcement is deleted. |
| C has no vote. A recovery counts B, which never joins, and A commits with C. | The recovery returned C's vote at once, so B later vouched for a log that it had not seen replaced. | A recovery returns a vote only if it needs it. |

**Cost.** A death during the planned restart of one of three members needs `server recover`. For the survivor, that run and the first variant are identical, so no rule can allow one and refuse the other.
Five members keep their quorum, and `init` now takes five where it can.

| Rejected | Finding |
| --- | --- |
| Only the voter with the lower name may resume alone | Safe, but whether the service resumes would depend on names. |
| A token of the planned stop on A's disk | A copy from that stop has the token too. |
| Ask the running servers for their revisions | It helps only if one has seen the commits and reaches C. |

**What remains, by reasoning.** The third variant is still possible if that recovery needs C's vote, because B's disk is failing or C has the newest log. That takes a fourth failure.
Closing it would need every counted member to record the recovery durably before it starts. A running server that has seen a dropped commit [restarts](revisions-after-recovery.md).

**Tests.** `TestOldDiskBetweenTwoSeparatedVotersLosesNoCommit`, `TestRecoveryThatAVoterHasMissedLosesNoCommit` and `TestDocumentedRecoveries`. `TestVoterWithARepairedDiskVouchesForNoOldDisk` is an expected failure.
