# A failed start of the member with the newest log discarded its commits

- **Found by** CI, where `TestVoterThatHasMissedAReturnedVoteVouchesForNoOldDisk` once read one of two confirmed keys. Alone, that test passed 111 of 111 runs under load.
- **Symptom.** All members are stopped, and one has an old disk. The member with the only complete log fails to start once. The others resume without its commits.
- **Cause.** A member whose last run had failed counted as a lost disk, although its report showed a readable, newer log. With every member reachable, no proof was asked for. An unreachable member would have needed one.
- **Why the start failed.** The log is created, closed and opened again, each time under `flock`. A child that another goroutine forks in between holds that lock until its exec. The package's logs showed three such failures in one run, in tests that tolerate them.
- **Fix.** A failed member with a newer log is passed over only with the proof. Without one, it stays the source and tries again, and the status names it. The log is created under `syscall.ForkLock`.
- **Cost.** If all three members have restarted, and the one with the newest log can never run, the operator must stop that server and run `server recover`. The same was already so for a dead member.
- **A later independent test** found that `server recover` then answered that the members were resuming by themselves, and that the status only warned. The command now names the member, and the status asks for an operator once that member has waited 2.5 s for its next attempt.
- **Rejected,** by reasoning. A number of failures before the member is passed over only makes the loss rarer. The commit index in the failed member's log lags the last commit.
- **Tests.** `TestFailedStartOfTheMemberWithTheNewestLogLosesNoCommit` and `TestCopiedLogIsUnlockedWhileTheProcessStartsChildren` each failed 3 of 3 runs before. The case "failed minority is skipped" of `TestSelectRecoverySource` had required the loss; it now has two witnesses, and its former input is the case "other disks may be old".
