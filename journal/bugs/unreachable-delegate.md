# Workers that could not reach the delegate stayed idle

- **Found by** an independent test of workers, by a model.
- **Symptom.** Four of five workers lost their link to the delegate alone. They were moved to it 128 times, and 51 of 60 entries of 720p60 were shed for as long as the cut lasted.
- **Cause.** No server learned that a move had failed, and the delegate stayed while it had one worker.
- **Fix.** After two failed moves, a worker names that server in the header `Sparecast-Unreachable`. It is not sent there for 10 s, and its slots are reported. While work waits or is shed, the controller makes that server the delegate which has excluded the fewest slots in the last 10 minutes. Each is tried once, at most one per 10 s. In the same test, all 240 entries from 10 s after the cut were published.
- **Cost.** A change of the delegate may repeat jobs. If no server is reachable for all workers, the smaller group stays idle. Workers of release 0.3.0 send no such header, and behave as before.
- **Test.** `TestWorkerThatCannotReachTheDelegateStaysAndIsReported`, `TestDelegateSettlesWhereTheMostSlotsReachIt`.
