# A delegate that its workers could not reach shed every channel to its lowest rendition

- **Found by** a model, as a lead after [the fix for a failed delegate](delegate-failure-sheds-all.md).
- **Symptom.** A small pool's delegate was partitioned from workers and clients, but not from its peers. All channels then had only 160p30 for 4 s, although every worker reconnected within 2 s.
  It showed in 9 of 10 runs in virtual time, and in 1 of 2 on real processes.
- **Cause.** The delegate kept reporting, so it did not count as failed, and the controller shed for a capacity of 0. The hold for the change of the delegate then kept that line.
- **Fix.** The hold starts when the delegate reports attached workers and no capacity. It also undoes what was shed while that capacity fell. It starts at most once in 10 s, so irregular heartbeats cannot prevent shedding.
  Nothing was shed in 2 of 2 runs on real processes, and 11 simulator scenarios have identical reports.
- **Cost.** If all workers of a small pool are silent together and only some return, shedding starts up to 4 s later. Restoring waits as long.
- **Later.** A large pool has no delegate, and needed [its own fix](large-pool-cannot-reach-server.md).
- **Test.** `TestLineIsHeldWhileWorkersLeaveAnUnreachableDelegate`, `TestLineIsHeldOnceWhenAllWorkersOfTheDelegateMissAHeartbeat`.
