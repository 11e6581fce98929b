# The edge serves formerly public segments while no origin answers

- **Showed:** in an independent test that stopped all servers, a banned channel's cached segments were served again, and those of a channel that had become signed. The loss of one server or zone did not show it.
- **Cause:** a failed check leaves the scope empty, and a request without a token then has the public cache key. Media that was cached under a token is not affected.
- **Open.** A key of its own for each unchecked request would close it. But every viewer of a public channel would then miss the cache exactly while the origins are overloaded. That was not built or measured.
- **Test:** `TestFormerlyPublicMediaIsRefusedWhileChecksFail`, which is expected to fail.
