# The manual's scheduled backup worked once

**Found by** an independent trial of adoption, run by a model.

**Symptom.** The second run failed with "file exists".

**Cause.** The sample had a fixed name, and a backup replaces no file, so that one of an emptied cluster cannot destroy the last good one.

**Fix.** The sample, the help and the error give a name with the time.

**Cost.** None.

**Test.** `TestBackupNamesTheRemedyForAnExistingFile`.
