# Streams that start before a worker is measured miss 720p60

- **Found by** an independent test of workers, by a model.
- **Symptom.** Twelve channels with 4 s GOPs on a new pool of one-core workers missed half of 720p60 at a load of 0.4.
- **Cause.** Without a measured speed a broadcast gets no extension of its deadlines, and it keeps that value.
- **Fix.** Until a pool is measured, its cores are assumed to be those of `docs/sizing.md`, or slower if the first results say so. Changing the extension later would change the hold-back, which players read once.
- **Cost.** On faster one-slot workers, a 1080p60 broadcast from a cluster's first seconds has 0.5 s more delay. On much slower ones, it can still miss 720p60 with 4 s GOPs.
- **Test.** `TestStreamsThatStartOnUnmeasuredWorkersGetTheWholeLadder`.
