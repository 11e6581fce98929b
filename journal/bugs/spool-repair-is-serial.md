# The spool is repaired one file at a time

**Found by** an independent test of recordings and an independent test of the operator's tools, by models, in 0.4.0.

**How it showed.** About 22 files per second, and far fewer with a slow archive, so drains took minutes.

**Cause.** Each file waited for its queries, the archive's answer and a directory sync, and one failure ended the pass.

**Fix.** 32 files are surveyed and up to 16 copied at once, within the live store's rate. A failed file has its own backoff.

**Cost.** More concurrent requests after a failure.

**Test.** `TestSlowArchiveDoesNotSerializeRepair`.
