# A member that led while it installed a snapshot restarted the group

- **Found by** a model that looped the tests of `internal/cluster/etcd` on two cores, in which `TestGroupRestartsAlthoughASnapshotOutlastsTheLeaderlessTimeout` failed now and then.
- **Symptom.** After a restart of all members, the voters stopped with "the leader does not list it" and "too few voters are running", and the recovery began again. No commit was lost. With millions of keys, an installation takes up to a minute, and one election in that time could repeat it.
- **Cause.** Raft takes a snapshot's members at once, so the receiver can win an election. Its report takes them from etcd, which has none until the database is indexed. Each member, the leader included, found itself missing from the leader's report.
- **Fix.** A leader that is installing a snapshot, or whose report lacks itself, excludes nobody.
- **Cost.** A member that really was removed restarts only after that installation.
- **Tests.** `TestMemberThatLeadsWhileItInstallsASnapshotExcludesNoOther`, which failed 10 of 10 runs before, and `TestOnlyALeaderWithACurrentConfigurationExcludesAMember`.
