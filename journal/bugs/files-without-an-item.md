# Files outlasted their items unnoticed

**Found by** an independent review of the design, run by a model.

**Symptom.** After a restore, the files of deleted and unfinished recordings stayed for ever. A controller without `archive.url` dropped expired items and left their files.

**Cause.** A backup omitted such items, and a purge without a bucket counted as done.

**Fix.** A backup lists deleted items, which the restored cluster purges, and unfinished ones, which `backup` and `restore` report. `recording orphans` lists every directory that the catalog lacks; nothing deletes these, because another cluster may own them. A purge needs the archive's marker. SeaweedFS orders directories differently from S3, so the list's pages are cut by the server.

**Cost.** A restore ends with one listing for each channel's directory, for up to 30 s.

**Test.** `TestFilesThatABackupOmitsAreReportedAndKept`, `TestServerWithoutTheArchivePurgesNothing`.
