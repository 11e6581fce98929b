# A restore brought back a setting that had been reset

**Found by** an independent test of the operator's tools and one against specifications, each, run by a model.

**Symptom.** The backup had `archive.retention_days=7`, and the operator had since returned to `default`. A plain restore reported one created entry, and a recording of 10 days was deleted within 60 s.

**Cause.** The restore compared a setting with the overrides, not with the value in effect.

**Fix.** In a cluster with channels, a value that differs from the one in effect is a conflict. An equal one creates no override.

**Cost.** Such a restore now needs `--on-conflict`.

**Test.** `TestRestoreIntoAClusterInUseConflictsWithTheValueInEffect`.
