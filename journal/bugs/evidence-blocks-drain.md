# After a ban, a drain never returns

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** The last running server of a zone waited for four files of evidence, which stays 30 days.

**Cause.** The spool required two zones although no other was available.

**Fix.** Both stores end a drain by `redundancy.IsLeftToOthers`. The remaining holders keep counting the file.

**Cost.** None.

**Test.** `TestDrainOfAZoneEndsOnTwoHosts`.
