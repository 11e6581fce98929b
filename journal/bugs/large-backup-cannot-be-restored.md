# `restore` refused a large file that `backup` had written

**Found by** an independent test of the operator's tools, one at the limits and one against specifications, each, run by a model.

**Symptom.** With 180,000 recordings the file had 133 MiB. The restore got 413 and restored nothing.

**Cause.** The command sent the indented file in one request, whose limit is 128 MiB.

**Fix.** The command validates the lists, compacts the file, and sends recordings and usage in batches of up to 4 MiB. Each batch is a backup with its own channels, so it needs no state on the server. An item's order now derives from its date, not from its index in the request. Channels and tokens stay in the first request, so that a conflict changes nothing; it holds about 500,000 channels, five times the limit of the design.

**Cost.** A channel with older recordings is written twice.

**Test.** `TestBatchesOfABackupAreBoundedAndComplete`, `TestRestoreSendsManyRecordingsInBatches`. `TestBatchesOfChannelsAreBounded` is an expected failure.
