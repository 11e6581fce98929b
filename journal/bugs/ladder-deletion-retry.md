# `ladder delete` failed after a lost response

**Found by** an independent test of delivery, run by a model.

**Symptom.** It had deleted the ladder, and reported that none exists.

**Cause.** A ladder leaves no tombstone by which the server could recognize the retry.

**Fix.** The client has read the ladder before, so it takes 404 on a retry for success.

**Cost.** None.

**Test.** `TestLadderDeletionSucceedsAfterALostResponse`.
