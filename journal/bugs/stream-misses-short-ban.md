# A stream stayed connected through a short ban

**Found by** an independent check of clients' histories, by a model.

**Symptom.** After a ban of 0.1 s, two streams in three went on, and viewers got 3 s of frames from before it.

**Cause.** The stream polled only whether the channel was disabled.

**Fix.** It also compares the revision of the latest lift with the one at its start. The owner refuses a source whose session is older than that revision, whatever the ingest server knows.

**Cost.** None.

**Test.** `TestShortBanEndsAStreamAndKeepsItsLastParts`.
