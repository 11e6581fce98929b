# A server with an empty catalog deletes its spool

**Found by** an independent review of the code, by a model, in 0.4.0.

**How it showed.** By reading: after the loss of the metadata, servers deleted what might be the only copies, before a restore could list them.

**Cause.** A file without an item was taken for a purged one.

**Fix.** A process deletes a file only if it has seen the item, and then its purge or absence. A purge keeps its item until every registered server is live. Other files are kept, repaired and reported, and a restore finds them.

**Cost.** Such files use the quota until the operator deletes them. A server that returns after its removal, or with an old disk, may report purged files.

**Test.** `TestSpooledFileIsDeletedOnlyByAPurge`.
