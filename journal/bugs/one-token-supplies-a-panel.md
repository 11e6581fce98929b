# One join token could supply a whole panel of verifiers

- **Found by** reading the code, by a model.
- **Symptom.** Workers of one token, under many names, could remove any pool's worker and clear their own wrong pictures.
- **Cause.** Votes counted by name, and verifiers were drawn from all workers alike.
- **Fix.** [One vote per pool](../votes-by-pool.md).
- **Test.** `TestAPoolHasOneVoteOnTheWorkersOfOthers`, `TestManyNamesOfOneTokenRemoveNoOtherWorkerAndSaveNoneOfTheirOwn`.
