# Survivors refuse broadcasts that the cluster has room for

**Found by** the sixth [independent check](../independent-check.md), by a model.

**How it showed.** One server drained and another was dead. A broadcast's first segment got 503 for 8.3 s. The responses' text was not recorded, and 18 later attempts did not repeat it, **so the cause is inferred.**

**Cause.** Admission had two errors that give this symptom. It reserved room for a failure also after that failure, so two survivors of three refused at two thirds of the usual load.
And it projected the write rate of a repair over the whole retention, as if the disk were filling.

**Fix.** While any registered server has failed or drains, the limit is `limits.utilization` itself. Repaired bytes count toward the write rate, but not toward the disk space.

**Cost.** A cluster that has lost a server fills up to its usual load, with no room for a second failure, until that server returns or is removed.

**Test.** `TestFailedServerDoesNotLowerTheCapacityOfTheCluster`. No test covers the repaired bytes.
