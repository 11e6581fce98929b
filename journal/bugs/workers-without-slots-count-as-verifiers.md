# The status counted workers without slots as verifiers

- **Found by** an independent test of workers and operations, by a model.
- **Symptom.** Of three workers, one had no slot because its host was busy, and another encoded black pictures. Its checks ended as `disputed` and it stayed, but the status had `pool_too_small: false` and no problem. Release 0.3.0 has the bug.
- **Cause.** The status counted sessions. A check is given only to a worker that has a slot and is not stopping, suspended or on trial, and each name has one vote.
- **Fix.** Each server reports up to three names of such workers, and the status counts the distinct ones. The field is optional; for an older server, its sessions count.
- **Limits.** The wrong worker stays until a second verifier has a slot, as in any pool of two: one accusation cannot show which of the two is wrong.
- **Rejected,** by reasoning. A check on the worker without slots would take a core that it has given back, and would rarely end in time at idle priority.
- **Test.** `TestStatusCountsOnlyWorkersThatCanVerify`.
