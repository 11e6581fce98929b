# Running servers missed changes after a recovery that dropped commits

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Two of three members lost their disks, and the group resumed from the third, which was 60 s behind. Two servers without a member had kept running.
They accepted a token that was revoked after the recovery, and a replaced stream key, and did not know a new channel. The members failed `/readyz` for about 60 s.

**Cause.** The store's revision went back, and no process noticed. Watches resumed from their old revision and skipped everything below it. Heartbeats spread the old horizon.
The same follows `server recover`, giving up a majority, and emptying all members' disks.

**Fix.** Every recovery appends a record with a random ID to its log, and every call is conditional on the newest record that its process knows. When that condition fails, the records
give the first revision that the process's history and the store's do not share. If the process has seen that revision, in a call or a watch, all its later calls fail, and the server
rebuilds all its components in the same process. After any other recovery it continues. A stale server can therefore write nothing into the new history.

| Rejected by reasoning | Why |
| --- | --- |
| Notice a revision that decreases | A paused server misses it once the new revisions have overtaken the old. |
| Raise the revision, as etcd's `--bump-revision` does | It needs the log applied offline first, and each mirror would still have to accept a snapshot with older entries. |
| Exit, and let the service manager restart | Not every server has one. |

**Cost.** One more comparison in each call, and one read when a watch changes its member. Each recovery leaves a key of about 40 bytes. A server that restarts disconnects its publishers.
Earlier releases ignore the two keys, so they need no format version; a recovery that such a release leads is not detected.

**Tests.** `TestRunningServerAppliesChangesAfterARecoveryFromAnOldDisk` (test/integration) and `TestClientThatHasSeenADroppedCommitCannotContinue`.
