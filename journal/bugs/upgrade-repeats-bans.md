# An upgrade repeated and widened the bans of its last minutes

**Found by** an independent test of the fixes of recordings, by a model.

**Symptom.** A ban got second evidence, also if the first was deleted. A recording that the lift had returned was hidden for good.

**Cause.** Below format version 5 no ban is in the log, so each owner found it pending again. It applied the ban to the whole replayed history, and in version 5 with a random ID.

**Fix.** The owner looks for the earlier evidence in the catalog, and keeps its ID. If that is complete, the ban covers no further window.

**Cost.** None.

**Test.** `TestBanThatAnEarlierOwnerAppliedKeepsItsEvidenceAndItsWindows`.

**Open.** A log of version 4 does not say which windows have left the history. If a ban has no complete evidence when a successor replays that log, it also covers broadcasts that are older than `retention` but not yet deleted: about 5 s more by default, and a minute or more with a short `retention`.
No record of version 4 has the ban's start, and an estimate that is too late would return banned media. Admins can export such a recording. `TestSuccessorInVersion4BansNoWindowThatHadLeftTheRetention` shows it.

No exact fix exists. A channel's record has only the revision of its last write. For a successor that has just restarted, a ban followed by another update therefore equals an update followed by the ban,
and the two cover different windows. Servers of release 0.4.0 write those records, so no new field can tell them apart.
