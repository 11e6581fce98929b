# The alert for missing copies omits the spool

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** The status counted spooled files with one copy, and `SparecastCopiesMissing` stayed silent.

**Cause.** Only the status added them.

**Fix.** The store's metrics of missing and of corrupt copies include the spool's.

**Cost.** None.

**Test.** `TestMetricCountsMissingCopiesOfTheSpool`.
