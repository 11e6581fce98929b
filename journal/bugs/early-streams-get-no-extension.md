# Streams that start before a worker is measured miss 720p60

- **Found by** an independent test of workers, by a model.
- **Symptom.** Twelve channels with 4 s GOPs on a new pool of one-core workers missed half of 720p60 at a load of 0.4.
- **Cause.** Without a measured speed a broadcast gets no extension of its deadlines, and it keeps that value.
- **Open.** No fix has been built.
- **Expected failure.** `TestStreamsThatStartOnUnmeasuredWorkersGetTheWholeLadder`.
