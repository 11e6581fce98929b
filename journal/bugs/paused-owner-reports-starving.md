# A resumed owner sent false `publisher.starving` events

- **Found by** an independent test of fault histories, by a model.
- **Symptom.** After a pause of 10 s, up to 23 events said that the last segment was 11 s old. Saves had been at most 2 s apart.
- **Cause.** The former owner measured its outdated channels against the present, before its next commit was fenced, and the event's transaction compared no epoch.
- **Fix.** Health is measured as of the latest round of commits, which has ended any earlier pause. The transaction compares the shard's epoch.
- **Cost.** An event can be one `commit_interval` later.
- **Tests.** `TestPauseOfTheOwnerIsNoSilenceOfItsPublishers`, `TestFormerOwnerReportsNoStarvation`.
