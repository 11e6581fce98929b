# A plan without slots split the next bundle

- **Found by** repeated runs of `make test`, by a model.
- **Symptom.** `TestJobsOfOneSegmentShareOneFetchAndEncode` failed 4 of 30 runs. The first worker to return fetched and decoded each waiting segment twice.
- **Cause.** With no supply, `planQueue` deferred every rendition but the lowest, and that stood until the next sweep.
- **Fix.** A plan without supply defers nothing.
- **Cost.** None.
- **Test.** `TestPlanWithoutSlotsDefersNothing`.
