# A server that a large pool could not reach missed its lowest renditions

- **Found by** an independent test of storage, by a model, as a lead: the cut line was not held. Tracing that showed the gaps.
- **Symptom.** In virtual time, 90 workers lost their route to one of three servers for 20 s. There were 9 to 33 gaps in 160p30 in each of six runs, and 720p60 was shed.
- **Cause.** Its peers reached the server, so it kept its shards. It passed its jobs on only after its silent sessions had ended, after 10 s, and never if it was the controller. Workers kept being sent to it, and were idle meanwhile.
- **Fix.** `shedding/substitute.go`. If all of a server's workers are silent, or it has none and a move to it has failed, the controller names a substitute for its jobs, and counts its demand there.
  Single workers keep trying it, and it takes its jobs back once it has half of its share. The line is held for 4 s, but only while the other servers keep 80% of their capacity, so a mass loss is still shed at once.
  Eight runs then had no missed deadline, and one shed ten entries. The simulator's reports are unchanged; it does not model this fault.
- **Cost.** If the workers of only one server really are lost, shedding starts up to 4 s later. The substitute carries two servers' transfers. The directive has a new optional field, which older servers ignore.
- **Test.** `TestServerThatALargePoolCannotReachKeepsItsLowestRenditions`, `TestLineIsHeldOnlyWhileTheOtherServersKeepTheirWorkers`.
