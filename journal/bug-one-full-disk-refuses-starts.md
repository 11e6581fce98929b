# One full disk kept a third of the channels from starting

- **Found by** an independent test of fault histories, by a model. Release 0.3.0 has it too.
- **Symptom.** Another program filled one server's disk. Twelve of 30 channels got 503 on every server, beside two empty disks.
- **Cause.** A shard's owner admits by its own disk, whose capacity had shrunk to its own files.
- **Fix.** While its disk is full and its writes succeed elsewhere, a server admits by its former capacity, as an estimate of the others'.
- **Remainder.** An independent test of the fix, by a model, restarted the full server. Without a former capacity it now applies no limit of its own (`TestDiskThatIsFullAtTheStartLimitsNoAdmission`).
- **Limit.** A disk that is nearly full still refuses, and names `disk_space`.
- **Test.** `TestFullDiskLimitsAdmissionOnlyIfNoOtherTakesItsWrites`.
