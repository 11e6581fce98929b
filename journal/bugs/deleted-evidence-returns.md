# Evidence that was deleted before the upgrade returned with its channel's deletion

**Found by** an independent test of the fixes of recordings, by a model.

**Symptom.** An admin deleted evidence under release 0.4.0. After the upgrade and the channel's deletion, its export succeeded again.

**Cause.** Admins can read a deleted channel's evidence unless it was deleted by request, and format version 4 does not store that.

**Fix.** A deletion in version 4 counts as requested.

**Cost.** The evidence of a channel that was deleted before the upgrade stays hidden, as in release 0.4.0.

**Test.** `TestDeletionOfEvidenceInVersion4CountsAsRequested`.
