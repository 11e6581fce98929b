# Silent publishers fill the disks with a long reconnect window

**Found by** an independent test of the operator's tools, by a model. 0.3.0 has it too.

**How it showed.** With `reconnect_window: 10m`, six publishers sent 1 KB and vanished. After five minutes, all 64 admitted channels got 503 "disk is full".

**Cause.** A silent broadcast stays listed for the window, which holds its shard's floor, and so every file with a later object of that shard. Admission assumed that files last for `retention`.

**Fix.** Admission counts `reconnect_window` + 90 s if that is longer. With the defaults, both are 120 s.
The worst case is about 20 s longer, mostly for the listing of an ended broadcast; the margin of `limits.utilization` has to cover that, as before.

**Cost.** With a window of 10 minutes, a disk admits 5.75 times fewer channels; with the default window and a `retention` of 90 s or less, a quarter fewer.
Avoiding that needs a floor per channel and the compaction of files. With `limits.utilization: 0`, the disks can still fill.

**Test.** `TestDiskUsageCoversTheReconnectWindow`.
