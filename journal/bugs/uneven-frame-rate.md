# Uneven timestamps halved the renditions' frame rate

- **Found by** an independent test of ingest, by a model.
- **Symptom.** 30 fps with steps of 23 or 46 ms gave 160p30 15 fps.
- **Cause.** The frame rate was that of the median step, 43 fps.
- **Fix.** That rate counts only if it is a standard one and at least 70% of its frames exist. Otherwise the mean rate does.
- **Cost.** None.
- **Tried or rejected.** The mean alone would report 25.7 fps for 30 fps with every seventh frame dropped.
- **Test.** `TestFrameRateOfUnevenTimestamps`.
