# Matching with a bound

## The problem

A server that is short of CPU time measures slow transfers, so its workers look too slow for the waiting segments. Sizing those segments again took more CPU time, which made the transfers slower still
([the bug](bugs/matching-without-bound.md)).

## The design

- **A mismatch** records which jobs of a segment found no worker, and the offer at that time. It ends with a faster worker, the end of the backlog, or a change of the segment.
  Estimates drift without an event, so it also ends after 1 ms per waiting segment: 1,000 repetitions a second for any queue. For the lowest rendition alone it ends after 250 ms.
- **Four token buckets** of steps: the plan, the urgent lowest rendition, the planned jobs and the deferred jobs. A pass stops when its bucket is empty. A scan of a long queue leaves a debt, and so runs less often.
- A heartbeat that finds the dispatcher's lock taken is posted to the next holder. A result needs an answer, so it waits for at most one tick's steps.

`BenchmarkBacklog` has four idle workers that are too slow for any of the waiting ladders. Milliseconds per tick of 10 ms, two alternating runs on a fully loaded shared VM:

| Waiting segments | 300 | 3,000 | 30,000 |
| --- | --- | --- | --- |
| Release 0.3.1's matching | 2.2, 2.3 | 3.6, 4.8 | 30, 32 |
| With mismatches and budgets | 0.56, 0.52 | 1.6, 1.6 | 5.2, 5.0 |

The last cell has all four buckets empty, and is the limit. Deadlines keep a real queue under two segments per channel of the server.

## Not built

A queue per pass, indexed by the speed that each segment needs, would make a scan logarithmic. Skipping a segment costs about 20 ns and sizing it 3 µs, so the index would save little, and every event would have to maintain it.
A fixed window at the head of the queue would hide fresh segments behind late ones, which is the order that a backlog must not have.

## Congestion

The [simulated CPU](simulated-cpu.md) showed a second loop. A server that is 1.5 s behind sees every fetch and upload late, hedges them, and cuts the hedges into shorter slices: up to eleven attempts for one lowest rendition, each with its own transfers.
While at least four attempts, and 30% of all, have a late transfer, none is hedged for that, and no slice is shortened to gain time.
With 0.8 cores and handshakes of 5 ms, three seeds had 330, 177 and 542 gaps in 160p30 instead of 715, 602 and 2,439.
Counting workers instead of attempts, from eight on, missed a pool of four behind one full link.
