# A worker's transfer time became negative and kept doubling

- **Found by** a design review, by a model, from reading.
- **Symptom.** In a unit test, a worker got no further job after 17 results that arrived at the instant of their assignment.
- **Cause.** An encode time is at least 1 µs, so the delay before it was -1 µs. `smoothDelay` limits a step to the estimate itself, which doubles a negative one.
- **Fix.** The sample is at least 0.
- **Cost.** None.
- **Test.** `TestResultsAtTheInstantOfAssignmentKeepTheTransferTimeValid`.
