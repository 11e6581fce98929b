# A failure of the workers' server costs other servers' channels lowest parts

- **Found by** removing the load tool's excuse for these gaps: 1 of 32 seeds of `TestRandomFaults` with low latency then failed.
- **Symptom.** In a small pool, a partition of the delegate leaves single gaps in the lowest rendition of low-latency channels that other servers own. Three runs with 8 channels and about five partitions had 0, 1 and 4. Viewers get the source for those parts, and none stalled.
- **Cause,** inferred from the timeouts. Streaming workers leave a silent server after 1 s. They must then join another, be leased the stream, and decode from the keyframe, all within the 2.2 s of a part that was already being encoded.
- **Tried: a shorter timeout for streaming workers.** Over seeds 1 to 12 of the test, one run each, 1 s gave 4 gaps, 0.75 s gave 6, and 0.5 s gave 15. It was not kept.
  By reading, the owners send their feeds to another delegate only when their view shows the failure, so a worker that moves earlier finds no work.
- **Open.** That leaves a shorter timeout for every server's failure, which would move shards at each brief delay, or a second stream of each lowest rendition through another server, which a pool of one worker cannot have. A later deadline exceeds the viewers' hold-back.
- **Test.** `TestFailureOfTheDelegateCostsNoLowestPartOfOtherServers` is expected to fail. Reports count these gaps in `lowest_gaps_at_delegate_failure`.
