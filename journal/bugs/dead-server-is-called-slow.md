# The status blamed the links of a server that had died

- **Found by** an independent test of the pages in Chromium, by a model.
- **Symptom.** For 2 s after a crash it said that the links were slow or lossy, or the peer URL wrong.
- **Cause.** Probes fail before heartbeats are overdue. Until then, a crash and a wrong peer URL give the same observations.
- **Fix.** For a slow server that does not answer, the text says that, and names a stop as the first cause.
- **Cost.** None.
- **Test.** `TestDiagnoseNamesEachProblem`.
