# The alerts on damage missed what a server found at its start

- **Found by** an independent test of the operator's tools, by a model, from the rules.
- **Symptom.** `SparecastCopyCorrupted` stayed silent for a counter whose first sample was 1. Both it and `SparecastMetadataDamaged` did if the counter had the same value before and after a restart.
- **Cause.** A server verifies its data at its start, which can precede its first scrape.
- **Fix.** Both also fire for a positive counter of a new series, or of a process that has just started.
- **Cost.** A new Prometheus reports a running server's old damage for 15 minutes.
- **Test.** A case in `deploy/prometheus/alerts_test.yaml`.
