# The failover of a small pool costs other servers' channels their lowest rendition

- **Found by** `TestFailuresOfTheDelegate` in `make test-faults`, with one worker of 96 slots: 5 gaps at the end of a partition, and 1 gap 5 s into slower links.
- **Causes,** from traces of further runs. All four were in release 0.4.0.
  1. **Delayed delegations.** A partition's end delivered the requests that the isolated server had sent up to 10 s earlier. Deadlines counted from their arrival, so
     the delegate encoded over 100 decided jobs. That filled the worker's link, and the late results cost it up to four fifths of its slots.
  2. **No hedge on the only worker.** A worker with a late bundle was excluded from that segment even if no other existed. In virtual time a lowest rendition missed its deadline that way, beside 20 free slots.
  3. **The slot limit restarted** at 4 plus the running bundles. After a failover most bundles wait for their upload, so a worker with 65 had 27 slots, and a backlog made the later bundles late.
  4. **A second move.** A successor with a low weight handed the pool on at once. The worker moved again after about a quarter of the failovers.
- **Fix.**
  1. A delegation has its sender's newest revision, and is refused if the receiver knew a later one 2 s ago.
  2. If no worker can attempt a segment, the late one hedges its lowest rendition, once it has the input.
  3. All bundles that a worker brings raise its limit.
  4. No handover for weight happens during the failover's hold.
- **Cost.** A hedge fetches the source again. Servers of release 0.4.0 send no revision, and are not refused.
- **Tests.** `TestDelegationThatAPartitionHasDelayedIsRefused`, `TestOnlyWorkerHedgesTheLowestRenditionOfItsLateBundle`, `TestBundlesThatAwaitTheirUploadRaiseTheSlotLimit` and `TestSuccessorWithALowWeightKeepsThePoolDuringTheFailover`.

| "partition, pool of 1", each run | `missed_share` | Gaps in 160p30 |
| --- | --- | --- |
| Release 0.4.0 | 0.019 | 0 |
| Before | 0.004 | 5 |
| Fixes 2 to 4 | 0.025, 0.021 | 0, 0 |
| All | 0, 0, 0, 0.0004 | 0 in each |

The runs shared their cores with others, and did not alternate. Virtual time never showed cause 1. It had gaps in 1 of 16 runs with three failovers each, and in none of 16 with fixes 2 and 3.
