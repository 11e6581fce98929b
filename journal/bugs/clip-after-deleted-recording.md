# Deleting a recording in progress stopped clips and recording

**Found by** an independent test, by a model.

**Symptom.** For the rest of the broadcast, live clips got 404, and nothing was recorded.

**Cause.** The hidden recording went on, and each live clip took it as its parent.

**Fix.** The owner ends a deleted recording, so the next segment starts another. A live clip has no deleted parent.

**Test.** `TestDeletionHidesMediaAtOnce`.
