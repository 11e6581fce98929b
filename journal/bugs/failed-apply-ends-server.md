# A failed write while etcd applied an entry could end the server

**Found by** an independent test of the fixes to etcd, by a model.

**Symptom.** With writes failing for 40 ms at a time, a server exited with "panic: send on closed channel" in etcd's scheduler, once in several hundred failures of its member.

**Cause.** On a fatal error the guard ends the calling goroutine. The goroutine that applies entries closes its queue as it ends. If Raft delivered another batch before the supervisor had stopped etcd, the main loop sent to that queue, and nothing recovers there.

**Fix.** Before it ends any goroutine of a running etcd, the guard stops the main loop and waits for that. It does not wait for the supervisor to do so, which may need a lock that the goroutine holds.

**Cost.** None measured.

**Test.** `TestFailureWhileApplyingDoesNotEndTheProcess`.
