# A shorter `archive.retention_days` purged within a minute

**Found by** an independent review of the design, run by a model.

**Symptom.** A typing error, `default`, or one server's configuration file deleted recordings for good at the next pass. A deletion on purpose waits 24 hours.

**Cause.** Each pass applied the controller's current value.

**Fix.** Purges apply the longest value that any live server had in the last 24 hours, which the metadata store keeps ([design](../purge-delays.md)). The status announces the purge.

**Cost.** Space is freed a day later. After the upgrade nothing expires for one day, because the earlier value is unknown.

**Test.** `TestShorterRetentionPurgesOnlyAfterADay`, `TestFirstPurgeDoesNotTrustTheRetention`.
