# Evidence expired while it waited for its turn

**Found by** an independent test at the limits, by a model.

**Symptom.** Of 120 channels that were banned together, 94 had under 108 s of evidence, mostly without `gap_seconds`.

**Cause.** Each evidence was one copy that queued for the clips' memory, and each retry selected only what had not expired.

**Fix.** The ban commits its selection, and [evidence is uploaded like a recording](../bans-in-the-log.md): segment by segment, the oldest of all channels first, to the spool. A loss is a counted gap. The store keeps objects 5 s beyond `retention`, so that the oldest one is still there.

**Cost.** Evidence is written to the spool and then to the archive. Segments take 4% more disk with the default retention, which admission does not count.

**Test.** `TestDelayedEvidenceLosesOnlyWhatItReportsAsAGap`, `TestUploadsOfAllChannelsStartInTheOrderOfTheirExpiry`.
