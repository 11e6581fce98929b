# An archive directory that could not be created stopped the server's start

**Found by** an independent test of the operator's tools, by a model.

**Symptom.** With `archive.url` at a symbolic link into an unmounted filesystem, the server exited, and its live channels with it.

**Cause.** The start failed on any error of `MkdirAll`, and would have waited for a hung filesystem.

**Fix.** The server starts, after a bounded wait. The directory is unavailable until it exists, so recordings go to the spool, and the status has the error of its creation.

**Cost.** A misspelled path shows in the status instead of at the start, as a misspelled bucket does.

**Test.** `TestDirectoryBehindADanglingLinkOpensAndIsUnavailable`.
