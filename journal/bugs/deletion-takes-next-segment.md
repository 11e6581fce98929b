# A deleted recording took the next segment

**Found by** an independent test of recordings, by a model, and an independent check of clients' histories, by a model.

**Symptom.** A segment that was saved just after the 204 went into the deleted recording.

**Cause.** The recording ended at the next poll.

**Fix.** The request has the owner commit the end first.

**Cost.** Deleting a recording in progress waits for one more commit, and needs the owner.

**Test.** `TestSegmentAfterADeletionStartsAnotherRecording`.
