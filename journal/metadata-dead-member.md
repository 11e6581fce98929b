# Restarts beside a dead member

## The problem

A recovery needed all members, because an old disk cannot be recognized ([metadata-safe-start.md](metadata-safe-start.md)). With one member dead,
any restart stopped the cluster until an operator edited the member lists, even with four of five members.

## Options

These were compared by reasoning; only the last was built.

| Option | Finding |
| --- | --- |
| Resume the old identity after a recorded graceful stop | A second way to start, with its own checks. It does nothing for a crash, or for the restart of both survivors. |
| Remove the dead member, and trust the log's list of voters | etcd changes the quorum when it applies a removal, not when it commits it. Entries in between can still be committed by the removed member and the leader alone. |
| **Replace it by a learner that never runs** | Chosen. It is the request that a rejoin already sends. Raft accepts the second change only after the leader has applied the first, so a committed learner proves that the old quorum has ended, also in a checkpoint. |

A graceful stop sends the same request for itself. One rule then covers every case: the newest reachable log is complete if the members that
could hide a later commit are no majority of its voters. A member that has kept running cannot have an old disk; one of the others may.

Time from the restart to the first saved segment, on loopback on a busy 32 vCPU machine, one run each. Release 0.2.3 stayed down in all.

| Case | Time |
| --- | --- |
| One survivor restarts | 2.2 s |
| Both restart | 4.6 s |
| Four of five restart | 4.8 s |
| A member dies during another's planned restart | 4.0 s |
| Power loss, and one of three never returns | No proof; `sparecast server recover` |

2.5 s of that is the wait for the missing member.

## Races that shaped it

- With only the reachable members as the new voters, two recoveries among five members could both commit after partitions alone. The missing members therefore get
  voters that never run, so the first commit needs a majority of all. The leader then demotes them.
- A recovery that fails raises its log's term without any vote, and could outrank one that succeeded. A log that ends in a recovery's entries now counts as empty, and its source directory remains.
- A running member can now be removed, so its log may hold its own removal. The leader of a recovery takes a new identity too.
- A machine that replaces a lost one at a new address is unreachable for the others until they restart. Its own polls count as a sign of life, or it would lose its vote every 2.5 s.
  If it became the leader, a follower with the old list also took the group for leaderless and stopped. A run under the race detector showed that; a member that replicates now stays.

## What remains

A death during a planned restart resumed by itself at first, which [an old disk could abuse](bugs/old-disk-defeats-proof.md).

The rejoin code did not get smaller: the rule, the demotions and the forced recovery add about 200 lines, and the manual removal of a member and the in-place recovery, about 100, are gone.
A member that was away for over 2.5 s now copies the database instead of catching up from the log.

## The proof as built

If a member is unreachable, that recovery needs a majority of the members, and proof that the newest log holds every commit. A missing commit would have needed a majority
of that log's voters. The proof counts as suspects the unreachable voters, the empty or damaged disks, and one restarted member. They must be too few for such a majority:

| Three members, C is dead | Resumes |
| --- | --- |
| C has lost its vote; then A, B or both restart | Yes |
| The same, and one disk is empty | Only if the other member has kept running |
| C dies during A's graceful restart | No; [it did until 0.3.1](bugs/old-disk-defeats-proof.md) |
| A crashes within about 3 s of C, as in a power loss | No |

A member refuses data that was written with another cluster ID or server name.
