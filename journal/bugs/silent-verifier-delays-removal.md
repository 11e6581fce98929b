# A silent verifier, or two concurrent checks, delayed a wrong worker's removal

**Found by** traces of `TestWrongWorkersAreRemoved`, by a model; see [flaky tests](../flaky-tests.md#whole-servers-in-virtual-time).

**Causes.** A round waited for a preempted verifier until its session ended, 10 s later. That can happen to the first verifier and again to the panel, after an interval of up to 30 s.
And two wrong workers whose checks overlapped could approve each other, because a check excludes only those that the suspect had approved at its start. Each then had another interval. Either exceeds the promised 60 s.

**Fix.** A check ends without a verdict after 2 s of its verifier's silence. The second of two mutual approvals does not count, and that check is repeated after 2 s with another verifier.

**Tests.** `TestCheckOfASilentVerifierEndsBeforeItsSession`, `TestConcurrentChecksGiveNoMutualApproval`.
