# The model of etcd elected no leader with a slow disk

**Found by** a model, in virtual time, during the work on [refused hedges](hedges-refused-during-pause.md).

**How it showed.** With syncs of 400 ms on every member, a pause of the leader left the store unavailable for minutes.

**Cause.** It was a bug of the model in `test/virtual`, not of the product. The model barred every member with syncs over 100 ms from leading. A real leader only resigns to a member whose disk is four times as fast.

**The real members** ran as three processes whose `fsync` and `fdatasync` were delayed by `strace`, and the leader was paused for 12 s, five times each.
The table has the longest time that a client needed for a commit and a read. Slow disks on all machines are beyond the promises, which allow for one failure.

| Sync, ms | Before the pause, s | Through the pause, s |
| --- | --- | --- |
| 150 | 0.5 to 0.8 | 1.4 to 2.1 |
| 250 | 1.1 to 1.5 | 2.1 to 4.2 |
| 400 | 1.9 to over 3 | 2.4 to 7.8 |
| 600 | 2.6 to over 3 | 5.6 to 8.7, and once no success in all 15 s |

A vote needs a sync, and a candidate waits 0.5 to 1 s for it, so I infer that elections begin to fail above 500 ms.

**Fix.** The model has the product's rule.

**Test.** `TestMembersWithSlowDisksElectALeader`.
