# Every outage of the archive reported missing copies

**Found by** an independent test of the fixes of recordings, by a model.

**Symptom.** With 20 recorded channels and no failed server, 40 of 40 statuses said that copies were missing, and that no server may be stopped.

**Cause.** A spooled file counted as under-replicated from the end of its writer's grace period, but its first survey follows up to 0.5 s later.

**Fix.** A file counts once a survey has failed, a server has changed, or twice the grace period has passed without a survey.

**Cost.** None.

**Test.** `TestCompleteWriteNeverCountsAsUnderReplicated`.
