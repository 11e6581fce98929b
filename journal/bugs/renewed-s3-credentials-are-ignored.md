# Renewed S3 credentials are ignored

**Found by** an independent check against specifications, by a model, in 0.4.0.

**How it showed.** Once the first session credentials had expired, nothing could be read or uploaded until a restart.

**Cause.** The first value was frozen.

**Fix.** The source is read again after 3 s. A half-written file keeps the last credentials.

**Cost.** A `credential_process` that states no expiry runs as often.

**Test.** `TestRenewedCredentialsApply`.
