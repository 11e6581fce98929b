# One wrong clock purges an item early

**Found by** an independent test of the operator's tools, by a model, from the code. A unit test reproduced it.

**How it showed.** A server's clock was 100 days behind, and no neighbor answered within 250 ms when it deleted a recording. The next pass purged that, instead of 24 hours later. Completing a recording used the same reading for its retention.

**Cause.** Only the purge required a confirmed reading. The stamps took the local clock if it was alone.

**Fix.** Without an answer, `Clock.Read` brackets the local clock and the neighbors' latest median, which is polled every 2 s. Failing instead would make deletions depend on a 250 ms timeout.

**Cost.** None. A process that has never had an answer still has only its own clock.

**Test.** `TestWrongClockWithSilentNeighborsShortensNoPurgeDelay`.
