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

**The fourth variant.** The third was still possible if that recovery needed C's vote, because B had failed or C had the newest log. A test with real members reproduced it.
Now a stopped member that sees such a recovery ahead creates an empty file that names the member whose vote returns, and the recovery waits until every former voter that it counts has one. While a reachable member has that file, the proof counts the named member as a voter if it is unreachable.
The file is removed once the member has caught up and verified its new log.

| Rejected | Finding, by reasoning but for the first |
| --- | --- |
| One file for all learners | Built first. Beside a second learner that was dead, the record defeated the proof of its own recovery. `TestSuccessorOfADeadMemberIsAdded` failed once that way. |
| B remembers the recovery in memory | A restart of B, which a repair of its disk usually needs, forgets it. |
| The leader of the recovery calls each voter | It needs a second path for a voter that only C reaches. B's own polls show it the same plan in both cases. |
| Never return a vote | A failing disk during another member's restart would always need an operator. |

**Its cost.** Such a recovery starts one poll later. If B cannot create even an empty file, it needs `server recover`. So does the loss of C between B's record and the end of the recovery.

**Limit.** `server recover` cannot reach the member that it gives up, so that member can still vouch for an old disk later. The manual requires that it stays off. A running server that has seen a dropped commit [restarts](revisions-after-recovery.md).

**Tests.** `TestOldDiskBetweenTwoSeparatedVotersLosesNoCommit`, `TestRecoveryThatAVoterHasMissedLosesNoCommit`, `TestVoterThatHasMissedAReturnedVoteVouchesForNoOldDisk`, `TestRecoveryReturnsAVoteOnlyAfterTheVotersHaveRecordedThat` and `TestDocumentedRecoveries`.
The third replaces the expected failure `TestVoterWithARepairedDiskVouchesForNoOldDisk`, whose hand-built reports could hold no record.
