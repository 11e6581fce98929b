# The status omitted a witness's problems

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** Its expiring certificate and its different `members` caused no problem.

**Cause.** Only registered servers were asked.

**Fix.** The status also asks the reachable members that are not live, and uses the reports of witnesses.

**Cost.** One more peer call per witness and status.

**Test.** `TestOnlyAuthorizedClientsPassAStartingServerOrAWitness`.
