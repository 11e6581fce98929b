# Files that were posted to one server changed their order in a failover

- **Found by** an independent test of publish sessions, by a model.
- **Symptom.** FFmpeg posts short files without waiting for their acceptance. During a failover of the owner, they were listed in any order.
- **Cause.** Their calls for a session all waited for the new owner, and then raced.
- **Fix.** A server commits the sessions of one channel in the order of their arrival. Across servers, [nothing orders them](../publish-sessions.md#what-stays-undecidable).
- **Cost.** A stream without `takeover=true` waits up to 5 s for an earlier one's session.
- **Tests.** `TestFilesOnOneServerKeepTheirOrderThroughAFailover`.
