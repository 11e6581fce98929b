# An automatic recovery can drop confirmed commits after three failures (open)

**Found by** the developers, by reasoning ([the proof](../metadata-dead-member.md#the-proof-as-built)). The test below now reproduces it.

**Symptom.** A has no vote. The voter C is cut off, and A resumes with B and commits. Then B fails, and A returns with its disk from before that recovery and reaches C. A and C resume without those commits.

**Cause.** C has kept running, its log names B as the only other voter, and A's disk shows no later recovery. That is the proof for "B died during A's graceful restart".

**Why it is not fixed.** Compare that run with one in which B really dies at the moment of the partition, and A returns with its current disk. C's memory and disk, A's disk and every message that
either receives are the same in both. So any rule does the same in both, and the second must resume without an operator, as [the manual](../../docs/metadata.md#how-a-member-starts) promises.

| Considered | Finding |
| --- | --- |
| Only the voter with the lower name may resume alone | Safe, but half of the deaths during a planned restart would stop the service. |
| A token of the planned stop on A's disk | A copy from that stop has the token too. |
| Ask the running servers for their revisions | It helps only if one has seen the commits and reaches C. |

**What changed.** A running server that has seen a dropped commit now notices it and restarts, instead of serving from a history that the store no longer has ([details](revisions-after-recovery.md)).

Two related limits remain by choice. With two of five members down, a commit has two copies, which is what the system promises; keeping a fourth voter would defeat the proof for the next restart.
A forced recovery repeats revisions, but objects' keys also have a random part.

**Test.** `TestOldDiskBetweenTwoSeparatedVotersLosesNoCommit`, an expected failure.
