# An accepted stream lost its turn before its first segment

- **Found by** an independent test of publishers, by a model.
- **Symptom.** A file of 3 s was accepted, and its server could not reach the others' peer port for 3 s. The next file went first, and the earlier one was lost whole, in 3 of 3 runs.
- **Cause.** A [running server's 6 s](unreachable-stream-loses-its-turn.md) applied only to the incumbent. A stream without a saved segment had 2 s, and could then also lose its session to the limit of standbys.
- **Fix.** The same rule judges every stream that precedes a challenger.
- **Cost.** A later stream waits up to 4 s longer for an earlier standby whose server reaches etcd but not the owner.
- **Test.** `TestSessionScenarios`.
