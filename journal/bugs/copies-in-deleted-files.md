# A server confirms copies in deleted files

**Found by** an independent test of the operator's tools, by a model. It was a lead, which a run with three processes confirmed.

**How it showed.** After a running server's `objects` directory was deleted, it went on confirming copies, and `status` named no problem. Segments that were saved afterwards had one copy, and were lost with it.

**Cause.** Writes, syncs and reads of an unlinked file succeed. The store noticed only when it started the next file, up to 64 MiB later.

**Fix.** Each sync and read checks the link count afterwards. The disk then counts as failing, and repair replaces its copies. A filesystem that reports no link counts is exempt.

**Cost.** One `fstat` per sync and read. The server's etcd member has [its own check](deleted-etcd-log.md).

**Test.** `TestDeletedDirectoryConfirmsNoCopy`.
