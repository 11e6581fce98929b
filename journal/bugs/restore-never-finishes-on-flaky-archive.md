# A restore never finished while the archive was slow now and then

**Found by** an independent test of recordings, run by a model.

**Symptom.** With 1% of the requests taking 4 s, no attempt restored any of 1,501 items.

**Cause.** One failed check discarded all the others.

**Fix.** Each check has three attempts, and items are committed in chunks of 1,000, also those of a chunk that failed. A repetition checks only the missing ones.

**Cost.** None.

**Test.** `TestRestoreRetriesChecksAndKeepsItsProgress`.
