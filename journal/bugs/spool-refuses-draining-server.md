# A failure during a drain loses a ban's evidence

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** With one of three servers draining and one dead, sources were still saved, but their evidence was not.

**Cause.** The spool never used a draining server.

**Fix.** Both stores take their last resort from `redundancy.SelectLastResort`.

**Cost.** None.

**Test.** `TestDrainingServerIsTheLastResort`.
