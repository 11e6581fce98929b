# A member with a hung disk blocked every recovery

**Found by** an independent test of storage, by a model.

**Symptom.** One member's filesystem was frozen. After a restart of another there was no service, `status` asked for no operator, and `server recover` got 409.

**Cause.** The member kept reporting `starting`, and a recovery waits for such a member without a limit. Its polls also counted as a sign of life, so it could keep its vote.

**Fix.** The disk's probe now runs for the life of the process, not only while etcd runs. Once a probe has been pending for 3 s, the member reports itself as unreachable, which earlier releases understand too,
and its polls carry no name. The rules for a dead member then apply, and `status` gives the reason.

**Rejected by reasoning.** A timeout on `starting`: loading a large database takes longer than any useful one.

**Cost.** A member whose disk takes over 5.5 s for one write loses its vote and copies the database again. A hang of single files that spares the probe is not detected.

**Test.** `TestMemberWithAHungDiskDoesNotBlockARecovery`.
