# A moved server's old machine takes its name during a restart (open)

- **Found by** an independent test of [an earlier fix](moved-server-returns.md), by a model.
- **Symptom.** The old machine's service keeps retrying, and starts while the replacement restarts. The replacement is then refused until the old machine stops. For a member, etcd stays at 2 of 3. Nothing was lost.
- **Cause.** The live process keeps a name. No registration says which address is the newer one.
- **Tried.** Members defended a name only at its configured address. Until they get the new list, that is the old one: on real processes, the old machine displaced a running replacement, which exited 7 times. The change was dropped.
- **Test.** `TestMovedServerRestartsBesideItsOldMachine`, expected to fail.
