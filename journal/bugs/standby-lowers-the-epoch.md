# A returning standby let a delayed index 0 replace it

- **Found by** an independent test of the core, by a model.
- **Symptom.** A backup waited, B took over and ended, and the backup continued. An index 0 from before B then replaced it.
- **Cause.** Starts were compared with the epoch of the current broadcast, which was the older standby's.
- **Fix.** A channel keeps the highest epoch that has saved a segment.
- **Cost.** A few bytes in a snapshot of format version 5.
- **Tests.** `TestSessionScenarios`.
