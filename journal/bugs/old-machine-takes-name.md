# A moved server's old machine took its name during a restart

- **Found by** an independent test of [an earlier fix](moved-server-returns.md), by a model.
- **Symptom.** The old machine's service keeps retrying, and starts while the replacement restarts. The replacement is then refused until the old machine stops. For a member, etcd stays at 2 of 3. Nothing was lost.
- **Cause.** The live process keeps a name. No registration says which address is the newer one.
- **Tried.** Members defended a name only at its configured address. Until they get the new list, that is the old one: on real processes, the old machine displaced a running replacement, which exited 7 times. The change was dropped.
- **Fix.** Each start commits the server's address, and the record keeps the last 16 earlier ones. A start at one of those is refused, before its etcd member runs, unless its disk holds the current claim, as after a change of address that is undone. `server remove` deletes the record.
- **Rejected.** Binding a name to its first address, which would add a step to every move.
- **Tests.** `TestMovedServerRestartsBesideItsOldMachine`, `TestFormerAddressNeedsTheCurrentDiskOrARelease`. The first used to start the "old" machine at an address that the cluster had never seen, which is exactly a move. It now makes the move first.
