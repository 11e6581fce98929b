# One full disk kept a third of the channels from starting

- **Found by** an independent test of fault histories, by a model. Release 0.3.0 has it too.
- **Symptom.** Another program filled one server's disk. Twelve of 30 channels got 503 on every server, beside two empty disks.
- **Cause.** A shard's owner admits by its own disk, whose capacity had shrunk to its own files.
- **Tried.** Two versions guessed the others' space from the own disk's past. Independent tests and a review, by models, broke both.
  - The former capacity for 120 s: a restart forgot it, and a partly freed disk kept it.
  - No limit if it is unknown (cc184ae): that outlasted the freeing of space, so a flood filled all disks.
- **Fix.** Each second a server asks its neighbors for their capacity and write rate. If its disk was full within the storage time, and has less than half of the median capacity, it admits by the median disk.
  Without the first condition (7fe14b7), a merely small disk admitted 30 channels instead of 22, filled up, and made uploads late after another server's crash. An independent test of that fix, by a model, found it.
  The write rate is needed too: a full disk writes nothing, so its channels would look free. The factor of two leaves similar disks with their own measurements.
- **Cost.** Up to four small calls per server and second. A neighbor of an earlier release gives no answer and is left out.
- **Limit.** A disk with at least half of the median capacity refuses by its own, and names `disk_space`. Copies are now [weighted by free space](../copy-weights.md), so a smaller disk no longer fills in plain use (`TestSourcesAreTimelyAfterACrashBesideASmallDisk`, six servers).
  After a crash among three servers, each survivor must take every object, so all three admit by a small disk that was never full. With more servers, its own admits by the median.
  Open: a disk with under 1% of the median space counts as full from the start. In the expected failure `TestThreeServersAdmitOnlyWhatTheirSmallestDiskHolds`, the sources alone then need 8.1 MiB of an 8 MiB disk. No placement helps; admission would have to refuse the channels.
  Then one nearly full disk would stop all new broadcasts, which was this bug. So the disk is the one failure, and the status now says "Disk full" for it; before, it named no problem until the crash.
- **Tests.** `TestDiskThatIsFullAtTheStartLimitsNoAdmission`, `TestFloodBesideAFullDiskIsLimitedByTheOtherDisks`, `TestSmallDiskThatWasNeverFullLimitsTheAdmissionOfThreeServers`, `TestSmallDiskAmongSixLimitsNoAdmission`, `TestServerWithAFullDiskCountsTheWritesOfTheOtherDisks` and `TestDisksThatAreAllSmallRefuseBroadcasts` run whole clusters, and replace the unit tests of the former guess.
  On real processes, 30 of 30 channels started after the full server's restart, against 20 before. Of 150 that started right after space was freed, wholly or partly, 34 and 36 were admitted, and no upload was late.
