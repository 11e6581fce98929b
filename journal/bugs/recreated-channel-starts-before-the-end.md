# A recreated channel's start preceded its predecessor's end

- **Found by** two independent tests, of delivery and of fault histories, each by a model.
- **Symptom.** A live low-latency channel was deleted, created and started at once. The site got `broadcast.started`, and then the old `broadcast.ended`, so it unlisted a live channel.
- **Cause.** The two have different IDs, and so different owners. The old end waited for a sweep, once per second.
- **Fix.** A recreated channel stores its predecessor's ID. Its broadcasts are admitted only once that channel's owner has committed the end.
- **Rejected.** A faster sweep: a failover of the old owner would still change the order.
- **Cost.** From format version 5, each start on a recreated channel takes one more call and two reads of etcd, and waits for a failover of the predecessor's shard.
- **Tests.** `TestRecreatedChannelStartsAfterItsPredecessorHasEnded`.
