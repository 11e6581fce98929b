# Protected channels lose to unprotected streams

- **Found by** an independent test of workers, by a model.
- **Symptom.** In a constant shortfall, protected channels missed a quarter of 720p60, while 40 unprotected low-latency channels published 360p30.
- **Cause.** `matchFeeds` ignores protection, and no stream is preempted.
- **Fix.** Streams are matched in the reverse of the shed order, and [preempt and are preempted](../stream-admission.md) in it.
- **Cost.** The other renditions of a preempted stream decode from their keyframe again, and a protected stream reserves 1.2 times its work.
- **Test.** `TestProtectedChannelsPrecedeUnprotectedStreams`, and those in `scheduler/streampreempt_test.go`.
