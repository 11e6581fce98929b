# Damaged copies in the spool count as intact

**Found by** an independent test of recordings, by a model, in 0.4.0.

**How it showed.** A holder returned with damaged evidence, and `under_replicated` was 0. After the other holder was replaced, the evidence was lost. A read also failed on one holder's disk error without trying the other.

**Cause.** Nothing read the spool back, and a holder that dropped a copy told nobody.

**Fix.** The live store's scrubber is now package `scrub`, and the spool uses it. A damaged copy counts until another holder has verified its own and taken over the repair. An unreadable copy without another is kept. A disk that has had damage reads each new file back. A failing disk's files are copied elsewhere. Reads try each holder.

**Cost.** The spool is read at 128 MiB/s after a start, and at up to 8 MiB/s otherwise. A holder of 0.4.0 ignores the report, and repairs after 10 minutes as before.

**Test.** `TestDamagedCopyCountsUntilItIsReplaced`, `TestOnlyCopySurvivesATemporaryDiskError`, `TestReadTriesTheOtherHolder`.
