# Increasing parameter set IDs disconnected the publisher

- **Found by** an independent test of ingest, by a model.
- **Symptom.** The ninth keyframe failed with "more than 8 H.264 picture parameter sets".
- **Cause.** No PPS was ever evicted.
- **Fix.** There is no limit on their number. The oldest are evicted above 8 KiB, and a keyframe repeats only those of the active SPS.
- **Cost.** None.
- **Test.** `TestParameterSetIDsMayChangeAtEachKeyframe`.
