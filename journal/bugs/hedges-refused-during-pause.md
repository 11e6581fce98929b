# Congested servers refused the hedges of a paused one

**Found by** the review in [overload](../overload.md), from the code.

**How it showed.** While writes took over 250 ms, hedges got 503, so a segment whose server paused waited up to 6 s, and could miss its 8 s.
In virtual time, with syncs of 300 ms in every object store, it took 6.7 s.

**Cause.** The refusal assumed that the first attempt was in a queue as long as the server's own. A hedge does not say where that attempt is.

**Fix.** While a server is failed or slow, a congested one asks all others whether they have a request for the segment in progress, and accepts the hedge if none has. It then adds no load.
One query per 100 ms covers all waiting hedges. A peer that does not answer within 0.5 s, as one of an earlier release, leaves the refusal in force. The same segment now takes 1.3 to 2.0 s.
With real processes on the saturated link of `test/overload`, and a pause 3 s after its onset, the slowest source took 8.5 and 8.4 s before, and 6.1 and 5.0 s after.

**Rejected.**

- Accepting all hedges after a failure. Those of the congested servers' own publishers collapsed the saturated runs in [overload](../overload.md).
- A publisher that names or probes the server of its first attempt. Behind a load balancer it can do neither.

**Cost.** Up to ten small calls per second between each pair of servers, only while one is failed and hedges are refused. No format changes.

**Not changed.** The refusal lapses for 0.75 s whenever one sample is below the threshold, which the end of a long batch can cause although every write was slow.

**Test.** `TestPauseBesideACongestedServerMakesNoSourceLate` in `test/virtual`. It replaces the test of that name whose congested server was a model, and allows 3 s instead of 8 s.
