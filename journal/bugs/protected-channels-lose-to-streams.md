# Protected channels lose to unprotected streams

- **Found by** an independent test of workers, by a model.
- **Symptom.** In a constant shortfall, protected channels missed a quarter of 720p60, while 40 unprotected low-latency channels published 360p30.
- **Cause.** `matchFeeds` ignores protection, and no stream is preempted.
- **Open.** No fix has been built.
- **Expected failure.** `TestProtectedChannelsPrecedeUnprotectedStreams`.
