# An accepted `decode_cost` ended every worker

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After `settings set encoder.synthetic.decode_cost=20`, all workers exited.

**Cause.** Only the worker checked the range.

**Fix.** The configuration checks it too. The encoder's other live keys were checked already.

**Cost.** None.

**Test.** `TestSettingsAcceptOnlyADecodeCostThatWorkersAccept`.
