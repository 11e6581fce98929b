# One slow server's reads gave the viewers of others 503

- **Found by** an independent test of the fixes for saturated links, by a model. No release had it.
- **Symptom.** With `storage.memory_limit: 256MiB` and one slow link, viewers of the healthy servers got two 503s in each of three runs.
- **Cause.** The objects that wait for peers had one limit, which the slow peer's queue filled.
- **Fix.** A stream's own bytes count twice, so it takes at most half of what the others leave.
- **Cost.** The total rises from half of the memory to five eighths. One peer's viewers still get a quarter.
- **Test.** `TestResponsesToAStalledPeerLeaveRoomForOthers`.
