# A versioned bucket keeps purged files without a word

**Found by** an independent check against specifications, by a model, in 0.4.0.

**How it showed.** A purge was counted, and every version remained.

**Cause.** A deletion without a version ID only adds a marker.

**Fix.** The status reports versioning, known from the bucket's setting or an upload's version ID, unless a lifecycle rule expires the noncurrent versions. Deleting versions would need further rights, and defeat a protection that the operator chose.

**Cost.** One or two requests per server and minute. If the credentials may not read the lifecycle rules, the report stays despite such a rule.

**Test.** `TestVersioningKeepsDeletedFilesUnlessARuleExpiresThem`, `TestStatusReportsAnUnreadableArchive`.
