# One scheduler per server, and transfers by measured time

## The problem

Five mechanisms chose where workers and jobs went: a small pool's delegate, a substitute for an unreachable server, a search for a faster delegate, starvation moves, and extra workers for a server that missed deadlines.
None helped a divided pool with a [degraded path](bugs/degraded-worker-path.md), and the search harmed a pool whose own link was full.

## The decision

**Jobs go where the workers are.** Each server has one scheduler: itself, or another while it has no workers. A server without workers gets one worker, and its share only once that one has arrived. It takes its jobs back when half of its share has arrived or is on its way.
So "unreachable" is no state any more. A small pool is the case in which all servers have the same scheduler. Weights decide who schedules for others.

**The worker routes its bytes.** A fetch or upload that takes 0.5 s, or 0.1 s after a detour, is hedged through another server, which passes an upload to the session's server over the peer link. If the hedge wins, that direction stays on the detour for about 30 s, and the other direction compares at once.

| Rule | Reason |
| --- | --- |
| A hedge must win by 50 ms | Two uploads that wait for one commit end together. |
| No hedge unless the session's server has answered since the transfer began | A failed or starved server's workers would each open connections to all others. |
| A probe without a body must be fast first | On a full link of the workers, the hedges themselves raised the gaps from between 0 and 2 to between 0 and 12. |
| After a lost comparison, none for 10 to 60 s, and only beyond twice that transfer's time | The worker's own slow link then costs one comparison. |
| A canceled or refused comparison is not lost | The first version paused after those too. Two of three runs of the divided pool then had gaps later than 14 s; afterwards none of six. |

## Numbers

In virtual time, gaps in 160p30:

| Case | Before | Now |
| --- | --- | --- |
| Small pool, black hole or 400 ms each way | Gaps for up to 14 s, or 20 s with two such servers | Usually none; with two such servers, which also delay the publishers, one in a fifth of the runs |
| Divided pool, black hole | Until the server was drained | None in five of six runs, and one in the first 12 s of the sixth |
| Four workers on a full link of 4.5 Mbit/s | 14 to 47 | 0 to 5 in 30 runs |

After three later fixes ([1](bugs/small-transfer-ends-detour.md), [2](bugs/twice-forwarded-upload.md), [3](bugs/refused-hedge-pauses-hedges.md)), the divided pool had no gap in 240 runs, nor had the small pool in 212 runs of each of its four faults, from the end of its test's grace period.
The full link had a mean of 1.3 gaps in 356 runs, and at most 9. In one traced run with 8, higher renditions still fetched sources on the full link, and a source took 4.3 s.

In 21 simulated scenarios at scale 0.1, `capacity_share` moved by -0.0025 to +0.0023, together with the bound on matching.

## Limits

- The control stream takes no detour. With 400 ms each way, a small pool at load 0.6 sheds part of 720p60 for about 20 s, and keeps 0.87 of its measured capacity. The search moved it away instead.
  Transfers on such a path can end before a reply shows that the server is alive, and are then never compared. One server of six at 300 ms each way missed 6% of all 720p60 with the scheduler of 0.3.1, and none in two runs with today's. A trigger for that case gained nothing more.
- Workers of release 0.3.1 take no detour, and no longer have the search.
- A change of scheduler still repeats the open jobs. Leaving them with the previous one would lose them if that then failed.
- A pool is divided among all servers or none. Several schedulers for a pool of middle size, such as 300 workers on 100 servers, were not built.
