# One full disk kept a third of the channels from starting (partly open)

- **Found by** an independent test of fault histories, by a model. Release 0.3.0 has it too.
- **Symptom.** Another program filled one server's disk. Twelve of 30 channels got 503 on every server, beside two empty disks.
- **Cause.** A shard's owner admits by its own disk, whose capacity had shrunk to its own files.
- **Fix.** While its disk is full and its writes succeed elsewhere, a server admits by its former capacity, as an estimate of the others'.
- **Open** after a restart of the full server, which forgets that capacity, as an independent test of the fix, by a model, showed. `TestDiskThatIsFullAtTheStartLimitsNoAdmission` is expected to fail.
- **Tried** in cc184ae, and undone: no limit in that case. It lasted for 120 s after space had been freed, so a flood then filled all disks.
- **Limit.** A disk that is nearly full still refuses, and names `disk_space`.
- **Test.** `TestFullDiskLimitsAdmissionOnlyIfNoOtherTakesItsWrites`.
