# After a saturation of the servers, their workers counted as slow

- **Symptom.** In virtual time, the servers' links were limited for 20 s. In 3 of 21 runs 720p60 was still shed 30 s later, and the status blamed the workers: it showed 0.78 of the demand for a pool of 2.0.
- **Cause.** Late transfers lowered the workers' measured speed, their slots and their trust. The few short jobs of a shed ladder undid that only slowly.
- **Fix.** While the servers recover, such a worker returns to the speed and slots that it has proven by a delivery. In 18 runs the capacity was at least 1.32 after 24 s.
- **Rejected.** Ignoring late transfers during any congestion: on the workers' own full link those penalties are what sheds, and the gaps in 160p30 rose from at most 10 to 70.
- **Tests.** `TestSaturatedServersAreNamedAndRecover`, `TestWorkerReturnsToItsProvenSpeedAfterASaturation`.
