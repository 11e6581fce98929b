# An upload after a lifted ban got 410

**Found by** an independent test of delivery, run by a model.

**Symptom.** With etcd's leader paused for 0.6 s, a first segment sent right after the ban was lifted got 410, which a publisher does not retry.

**Cause.** The ingest server confirms a refusal with a linearizable read. The channel's owner refused from its own mirror, which lagged.

**Fix.** The owner brings its mirror up to date before it refuses.

**Cost.** One shared read for each source that reaches the owner of a banned channel.

**Test.** `TestOwnerConfirmsABanBeforeItRefusesASource`.
