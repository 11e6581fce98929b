# A restore with a misspelled archive skipped every recording, and succeeded

**Found by** an independent test against specifications, run by a model.

**Symptom.** The result counted them as skipped, with exit status 0.

**Cause.** A missing page was taken for a purge. A new cluster's marker proves nothing, since it is written wherever `archive.url` points.

**Fix.** Before any change, the restore looks for the newest 64 recordings and clips. If none exists, that is a conflict. Every other skipped recording gets a warning with the reason.

**Cost.** A backup whose newest recordings were all purged needs `--on-conflict skip`.

**Test.** `TestRestoreRefusesAnotherArchive`.
