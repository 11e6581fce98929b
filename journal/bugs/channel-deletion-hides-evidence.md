# Deleting a banned channel made its evidence unreadable

**Found by** an independent trial of the manual, by a model.

**Symptom.** The export got 404 at once, although the files stay for 24 hours. A deletion right after the ban left no evidence at all.

**Cause.** Admins could read no item of a deleted channel, and the deletion removed the channel's log with the history.

**Fix.** Admins can list and export that evidence until its purge. The tombstone says that the channel was banned, and the log stays until the evidence is ready. Once the name has a new channel, the evidence is found only by its ID.

**Cost.** None.

**Test.** `TestEvidenceOutlastsTheDeletionOfItsChannel`.
