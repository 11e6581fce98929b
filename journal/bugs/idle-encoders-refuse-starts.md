# A worker beside a server made it refuse broadcasts

- **Found by** an independent test of [the fix for shared cores](flood-beside-other-processes.md), by a model. No release had it.
- **Symptom.** On one core shared with a default worker, a server reported three times its CPU usage, and refused 107 of 400 starts.
- **Cause.** Linux ignores the nice value in a call that selects `SCHED_IDLE`. `/proc/stat` therefore counted the encoders as ordinary processes, whose time admission deducts.
- **Fix.** `host.LowerPriority` sets the nice value too, for both kinds of encoder.
- **Cost.** None.
- **Test.** `TestCancellationKillsProcess` now requires both.
