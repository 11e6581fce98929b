# A longer `retention` was accepted although the live channels would fill the disks

**Found by** an independent review of the design, run by a model.

**Symptom.** `settings set retention=24h` succeeded at any load. Admission then refused new broadcasts, but the running ones went on until the disks were full.

**Cause.** Settings were checked only against their ranges.

**Fix.** The API refuses a higher `retention` or `reconnect_window` if the answering server's write rate, averaged over 20 s, would exceed the disk by which it admits channels. A configuration file is not checked.

**Cost.** Such an update gets 400. It would have lost sources.

**Test.** `TestRetentionIsRefusedIfTheLiveChannelsWouldFillTheDisks`.
