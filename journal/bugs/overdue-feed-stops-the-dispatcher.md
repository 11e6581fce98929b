# A handover of a stalled low-latency segment stops the dispatcher

- **Found by** an independent test of the scheduler, by a model: first with random events, then on three servers with FFmpeg workers. Release 0.4.0 has it too.
- **Symptom.** Low-latency publishers stall inside a segment. 6 s later their server is drained, and the workers, paused for 0.8 s, join another one. That server then assigns and delegates no job, but stays ready and logs nothing, so channels that depend on it get only gaps. It happened in 4 of 4 runs, one of them on 0.4.0, and not without the drain.
- **Cause.** A handover feeds the open segment with its old deadlines. The next sweep removed the feed as overdue, but left it in the queue, because the part after a fresh feed is leased early (`isDue`). A worker that came within 2 s got that stream. The dispatcher had removed its own feed by then, and `addRun` dereferenced nil. The deferred `WaitGroup.Wait` of `Dispatcher.Run` blocked the panic until the server's stop. If the dispatcher still had the feed, no sweep ended the stream.
- **Fix.** A feed whose parts are all overdue has no due part. The dispatcher does not schedule a feed that it has removed since its update, which was a second path to the same panic. `Dispatcher.Run`, the webhooks' `Reporter.Run` and the archive's `followShards` wait for their goroutines without `defer`, so a panic ends the process and other servers take over.
- **Tests.** `TestFeedThatExpiresWithoutAWorkerGetsNoStreamLater`, `TestFeedThatExpiresBeforeTheNextTickIsNotScheduled`, `TestPanicInATickPropagatesWithoutWaitingForTheStop`.
