# Blocking reloads of one playlist make servers slow

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** From about 9,000 waiting viewers per one-core server, healthy servers counted as slow in turn, and reset their viewers.
- **Cause.** One listing wakes every waiting request, and each has its own call to the owner. By reading, that burst delays the probes.
- **Open.** No fix has been built.
- **Expected failure.** `TestBlockingReloadsOfOnePlaylistShareACallToItsOwner`.
