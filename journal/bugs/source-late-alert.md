# The alert for late sources missed retries

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** With two of three servers paused, sources took 19 to 24 s, and `SparecastSourceLate` did not fire.

**Cause.** The histogram measures only the attempt that succeeds, and that one is quick.

**Fix.** Each server remembers a channel's last segment that got 503. An attempt for it that arrives, or saves it, over 8 s after the first counts in
`sparecast_ingest_late_attempts_total`, as does a stream that gives up saving. The alert includes that counter. Without a quorum the key is compared with the mirror, so anonymous requests raise no alert.

**Rejected.** Counting every attempt that fails late: a server that is cut off fails attempts that another has saved in time.

**Cost.** A map lookup for each upload. Servers do not share their attempts, so a source that is late by less than the publisher's round over the servers can go uncounted.

**Tests.** `TestRetryAfterTheDeadlineCountsAsLate`, and `deploy/prometheus/alerts_test.yaml`.
