# The usage test failed in about one process of ten

- **Found by** CI, and by repeating the tests in separate processes, by a model.
- **Symptom.** `TestWorkersAreListedAndTheirUsageSurvivesACrash` found 6.3 s of lent time lost, where it allowed 6.
- **Cause.** The test. A crash loses the open interval of up to 5 s, and the failover of 1.5 to 1.8 s (40 runs). The crash's phase in that interval was the same in all runs
  of processes that started together, and differed between others, so `-count` hid it. `monotonic.Now` counts from the process's real start, also in virtual time.
- **Fix.** The limit is the elapsed part of the interval plus 2.5 s, which is tighter for most phases. Repeat a virtual test in separate processes.
