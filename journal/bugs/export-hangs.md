# `recording export` hung on a paused server

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** It printed nothing and had not ended after 100 s.

**Cause.** The download had no timeout.

**Fix.** It fails after 60 s without a byte, and removes its file.

**Cost.** None.

**Test.** `TestExportEndsWhenItsServerIsPaused`.
