# A server whose commits were blocked kept its shards

- **Found by** a review of the code, by a model; no input is known that causes it.
- **Symptom.** After a panic that `net/http` recovers, a shard's mutex would stay held. All commits of the server would block while its heartbeats continued.
- **Cause.** Two reads unlocked without `defer`, and nothing watched the commits. `findDecodingStart` could also return -1 as an index, for a keyframe at the end of the saved parts.
- **Fix.** The reads defer the unlock. If the commits wait for 10 s for anything but etcd, the process prints its stacks and exits, so the others take over. An orderly stop would need the same locks.
- **Cost.** None in normal operation. The 10 s are counted in ticks, so a pause is no deadlock.
- **Tests.** `TestPanicOfAReadLeavesTheShardUnlocked`, `TestOnlyCommitsThatAreBlockedOutsideTheStoreEndTheProcess`, `TestKeyframeAfterTheSavedPartsStartsDecodingAtTheNextPart`.
