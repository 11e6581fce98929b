# A drain discarded the rest of a paced file

- **Found by** an independent test of publishers, by a model, from an earlier test's lead.
- **Symptom.** A client had sent all of a 900 s file, and a live successor waited on another server. When the file's server was drained, 7,571 of 27,000 frames were listed, and the rest was discarded at once.
- **Cause.** A stream on a draining server yielded to any standby that delivered, as if its publisher could reconnect. That of a paced file may have left.
- **Fix.** A stream does not yield to a drain while it reports a backlog.
- **Cost.** Such a stream delays the drain as it would without a standby. `drain_timeout` still ends it.
- **Test.** `TestSessionScenarios`.
