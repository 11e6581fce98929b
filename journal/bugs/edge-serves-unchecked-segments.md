# The edge served formerly public segments while no origin answered

**Found by** an independent test that stopped all servers, by a model.

**Symptom.** A banned channel's cached segments were served again, and those of a channel that had become signed.

**Cause.** A failed check left the scope empty, and a request without a token then had the public cache key.

**Fix.** The check tries three origins for 1 s each, and then the others for 4 s, in case all are busy. If none answers, the edge answers 503. Any other error gives the request a key of its own, so an origin decides. That key for every failure was rejected: all viewers would miss the cache exactly while the origins are overloaded.

**Cost.** Cached segments no longer play while all origins are down. Their playlists had expired within 2 s anyway.

**Test.** `TestFormerlyPublicMediaIsRefusedWhileChecksFail` and `TestCachedMediaIsServedWhileOneOriginAnswers`.
