# A hung disk during a drain stopped all uploads

- **Found by** an independent test of fault histories, by a model. Release 0.3.0 has it too.
- **Symptom.** One of three servers drained, and another's disk hung. Sources took 2 s, then 5 s, and after 20 s every write timed out beside two healthy disks.
- **Cause.** Every write needed a hedge to the draining server. The hedge delay was four times the mean latency of writes, which included that delay, so it grew by 3/8 with each write. Beyond the write's timeout no hedge was sent, and the timeouts kept it there.
- **Fix.** The mean is that of the successful puts, each from its own start. The delay is at most half of the timeout, so it also recovers from a series of timeouts.
- **Rejected.** Preferring a draining server to a suspect one: each false suspicion would put copies on a server that is about to stop.
- **Cost.** A write that takes over 3 s always sends a third copy.
- **Test.** `TestHungDiskBesideADrainDelaysWritesByOneHedge`.
