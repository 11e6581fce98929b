# Spooled files answer 404 while their holders are down

**Found by** an independent test of recordings and an independent test of the operator's tools, by models, in 0.4.0.

**How it showed.** After a crash of five servers, the first three denied evidence that the other two held. So did a server without `archive.url` while that was being added.

**Cause.** Only live servers were asked, and a server without a bucket took that for an empty one.

**Fix.** 404 needs a denial by every registered server, and the [cluster's archive](../archive-marker.md).

**Cost.** A file that is really lost answers 503 until a dead server returns or is removed.

**Test.** `TestFileIsMissingOnlyIfEveryServerAnswers`, `TestUnmountedArchiveTakesNoFileAndDeniesNone`.
