# A delayed index 0 replaced a later broadcast

- **Found by** an independent test of fault histories, by a model.
- **Symptom.** Two publishers read the timeline 50 ms apart. The first one's index 0, with `takeover=true`, arrived 9 s later and replaced the second.
- **Cause.** `Sparecast-Start-Revision` was the newest revision that the server knew, which changes once per heartbeat and differs between servers. The receiver of index 0 also lowered it to its own.
- **Fix.** Each answer has the revision of a write that began after the request. A receiver that does not know that revision yet gets a new one as the limit.
- **Rejected.** Refusing equal revisions: a primary and a standby that start together would tie, and servers that lag would still invert the order.
- **Cost.** One write to etcd per read of the timeline. A server's concurrent reads share it, so it makes at most 20 per second.
- **Tests.** `TestSuccessiveReadsOfTheTimelineOrderTheirBroadcasts`.
