# A member voted for 15 s after its log was deleted

**Found by** the developers, while fixing [the same in the object store](copies-in-deleted-files.md). Three processes reproduced it.

**How it showed.** The member acknowledged commits until its next scrub, 10 s later in that run. With all three directories deleted, all members discarded their memory at the same scrub, and 35 confirmed writes were lost.

**Cause.** Writes to an unlinked file succeed. The scrub then failed to write a checkpoint, which restarts a member whatever the others hold. For a damaged log, it decided before the others could have reported theirs.

**Fix.** The disk probe lists the log's files every 0.5 s, and reports the member as damaged if there is none. The supervisor restarts a damaged member once it could be spared for 1.5 s:
beside an intact majority, or as the first by name while all members run. If it cannot be spared, one with a deleted log restarts after 10 s, provided that another is intact. Until then `status` names it.
In the same runs, the member had a new log after 2.5 s, all three after 9.3 s, and nothing was lost.

A check at each sync would not close the rest of that interval: the deletion also takes every earlier acknowledgement, so it counts as a lost disk either way.

**Cost.** Two directory listings per second. A damaged log is replaced 1.5 s later.

**Test.** `TestDeletedLogsOfRunningMembersAreReplacedWithoutAScrub`.
