# A short encode for an earlier server counted as capacity

- **Found by** a review of changed tests, by a model.
- **Symptom.** In a unit test, a worker that sent a finished result again was credited with capacity, although this server had timed no encode. The test for that had been changed to an encode of 2 s.
- **Cause.** [A fix](lowest-rendition-lost-with-server.md) replaced the list of bundles that a joining worker holds with a comparison of the reported encode time and the attempt's age. That misses an encode that is shorter than the upload plus one tick.
- **Fix.** The list is back, beside the comparison.
- **Cost.** None.
- **Test.** `TestResultThatWasEncodedForAnEarlierServerProvesNoCapacity`, with both cases.
