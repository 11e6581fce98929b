# The status ignores a full disk, and a drain a hung one

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `status` named no problem while all disks were full. `server drain` was accepted although one of the two remaining servers had a hung disk.

**Cause.** The store reported only failures other than a full disk. The drain's check counted the servers that are live and not draining.

**Fix.** The store reports `Full` from its free space, so the state ends without a write. The status has `disk_full` and a problem for it. A drain counts no server whose disk is full or failing.

**Cost.** Such a drain gets 409. A hung disk is known only once an operation has waited for 2 s.

**Tests.** `TestUnwritableDiskIsReportedAndPreventsAnotherDrain` and `TestFullStatusEndsWithoutAWrite`.
