# `restore` refused a large file that `backup` had written

**Found by** an independent test of the operator's tools, one at the limits and one against specifications, each, run by a model.

**Symptom.** With 180,000 recordings the file had 133 MiB. The restore got 413 and restored nothing.

**Cause.** The command sent the indented file in one request, whose limit is 128 MiB.

**Fix.** The command validates the lists, compacts the file, and sends recordings and usage in batches of up to 4 MiB. Each batch is a backup with its own channels, so it needs no state on the server. An item's order now derives from its date, not from its index in the request. Channels and tokens stay in the first request, so that a conflict changes nothing.

That request may take a quarter of the heap, and its timeouts grow with it. A server needs far more to hold what it describes: 620,000 channels were 137 MiB of backup, and took one server with `limits.memory: 5GiB` to 3.7 GiB, in one run.
Batches of channels were rejected. They would need a pass that only checks, and could not move a stream key between two of them.

**Cost.** A channel with older recordings is written twice. That restore took 3 minutes on shared cores, and HAProxy allows 5, so a larger one needs a server's own URL.

**Test.** `TestBatchesOfABackupAreBoundedAndComplete`, `TestRestoreSendsManyRecordingsInBatches`, `TestLimitOfARestoreGrowsWithTheMemory`.
