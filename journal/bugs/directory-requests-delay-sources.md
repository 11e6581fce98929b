# Requests for the directory delay sources

- **Found by** an independent test of the system's limits, by a model.
- **Symptom.** With 30,000 channels on one-core servers, 96 clients that listed the live ones delayed sources by up to 26 s.
- **Cause.** Each request visits every channel, and the admin API bypasses the pacer.
- **Open.** No fix has been built.
- **Expected failure.** `TestDirectoryRequestCostsNothingPerOfflineChannel`. A request takes 20 ms of CPU time instead of 0.5.
