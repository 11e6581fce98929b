# A bucket that denies absent keys never gets its marker

**Found by** an independent test of the storage fixes, by a model, before their release.

**How it showed.** S3 answers 403 for an absent key if the credentials may not list the bucket. With a mock that does so, release 0.4.0 archived recordings. After an upgrade nothing was archived, so the spool would fill.

**Cause.** A server created the [marker](../archive-marker.md) only after a 404 for it.

**Fix.** A 403 for the marker or a sampled page counts as a possible absence. The same three cases allow the marker's creation, and none of them infers anything from a denial. Otherwise the status has the bucket's refusal.

**Cost.** Credentials that can write but not read leave a marker, and are reported at the next verification, within 10 s.

**Test.** `TestBucketThatDeniesAbsentKeysTakesRecordings`.
