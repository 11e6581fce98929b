# A drain fills the other disks

**Found by** an independent test of the operator's tools, by a model, in 0.4.0.

**How it showed.** With `limits.utilization: 0`, three disks that were 72% full, and one drain, the other two became full after a minute. Uploads got 503, although the draining server was running and half empty.

**Cause.** Repair stops at 90%, but new segments went only to the two, which could not hold the load. The draining server was used only after a refusal. By then both were full, and one writable host is not enough.

**Fix.** During a drain, a write avoids a disk that is over 95% full, and uses the draining server if no other has room. Servers report that from format version 5 on. At 90% instead, repair kept the two at the threshold, so the draining disk took a copy of every write and rose to 97%; at 95% it fell to 34%.

**Cost.** A drain whose load does not fit elsewhere may not return. `sparecast_store_disk_bytes` still reaches 99%, since it counts spare and preallocated files.
With disks that were 81% full, far above what admission accepts, the third copies still filled all three after a minute, with either threshold. One run each, with real servers and disks of 256 MiB.
A second run of that load refused no write, but kept two disks at 99% for a minute. That case is open: any burst then fails.

A larger reserve for new objects was tried, three runs each. With a fifth of a disk instead of a tenth, the test below failed once; with a quarter or a third it passed.
But a quarter stops repair at 75%, so three disks that are over half full would neither finish a drain nor regain their second copies after a failure. It was rejected.
No reserve closes the case. Three disks at a share u have room for 1.5(1 - u) disks of new objects, and after a complete drain for at most 2 - 3u, since each write needs a copy on one of the other two.
Above a third, some burst therefore fits only without the drain. Admission keeps that room, and `limits.utilization: 0` turns it off.

**Test.** `TestDrainWaitsInsteadOfFillingTheOtherDisks`. `TestDrainOfDisksThatAreFourFifthsFullRefusesNoWrite` is expected to fail.
