# A cluster refused its own backup after a change of the default ladder

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After the default ladder's lowest rendition had become smaller, the restore got 400 for the whole file.

**Cause.** It applied the rule for a new ladder, which a running cluster never applies to its stored ones.

**Fix.** The ladder is restored, with a warning.

**Cost.** An edited backup can add a ladder that `ladder put` refuses.

**Test.** `TestBackupRestoresLaddersBeforeTheirChannels`.
