# An unreadable archive and failing purges count as healthy

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** With reads denied, every export failed for 120 s without a problem or an alert. A failing purge was only logged.

**Cause.** A probe's successful PUT cleared a read's failure.

**Fix.** The probe reads the marker too, and a failed read stays in the status until that file can be read or is gone. Purges have a problem and the alert `SparecastPurgesFailing`.

**Cost.** One GET per second and server while a read fails.

**Test.** `TestStatusReportsAnUnreadableArchive`, `TestStatusHasTheLatestPurgesError`, and `alerts_test.yaml`.

The check was repeated with a copy of its script in which Prometheus sends the admin token, which `/metrics` now needs.
