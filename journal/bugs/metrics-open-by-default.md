# `/metrics` was open after `init`, on a witness, and during a start

**Found by** an independent test against specifications and defaults, by a model, and an independent test of the operator's tools, by a model.

**Symptom.** `/metrics` on `listen.http` answered without a credential after `init`. After `allow_direct_playback=false` it still did on a witness, and on any server until that had loaded the registry.

**Cause.** One setting opened video and metrics, a witness never loaded the overrides, and a starting server took its file's value for the one in effect.

**Fix.** With an origin secret, `/metrics` always needs a credential. A witness follows the registry. Until that is loaded, playback without a credential gets 503.

**Cost.** A scraper needs the secret. A witness holds the registry in memory.

**Test.** `TestOnlyAuthorizedClientsPassAStartingServerOrAWitness`.
