# Stream health, the worker list and pool usage

## Health

The stored input status is up to a minute old, and numbered segments reach any server. The owner's window has each segment's duration, size, frame count and save time for every protocol, and survives a takeover.
So health is computed from it on request, and costs the store nothing. It also sees a silent publisher, which ingest cannot report.

A key exists from `publisher.starving` to `publisher.recovered`, and each event's transaction is conditional on it, so the next owner repeats none. A single slow interval is `uncertain` and changes nothing;
with two states, a source at a third of real time would alternate with each segment.

A read token holds its channel's ID, since the name may go to another broadcaster. A restore binds it again only to a channel with the backup's stream key.

## Usage

| Option | Why not |
| --- | --- |
| Prometheus counters | They reset, and a lender cannot be given access. They exist too. |
| The controller sums the servers' reports | A change of controller loses or repeats an interval. |
| A key per server and interval, which the controller folds | A late duplicate recreates a folded key. |
| **Each server rewrites its own record per pool, with the batch's ID** | Chosen. A retry finds its ID, a late duplicate fails its condition, and one prefix read is a snapshot. |

The same transaction moves spans older than 15 minutes into the day's record. A pool with workers costs each server a read and a write every 5 s, for at most 20 pools at a time.
Lent time counts only between a worker's messages at most 1 s apart. A worker leaves a silent server later than that, so the old server cannot count the same time after a pause.
A worker's encode time counts only up to the time that the server has seen pass. A result that another server adopts counts as discarded up to the move.

## Timing

Three servers and the load tool shared three cores, with 30,000 signed channels, 30,000 read tokens and 100 live channels. Medians of nine calls, in ms; a linearizable read waits for a barrier of 5 ms.

| Route | First version, 3,000 workers | Now, 3,000 workers | Now, 1,000 workers |
| --- | --- | --- | --- |
| Health with a read token | 34 | 11 | 23 |
| A wrong token | 23 | 14 | 11 |
| Create; revoke a read token | 52; 162 | 6; 25 | 2; 10 |
| Playback token | 7 | 6 | 7 |
| Settings, read; write | 6; 10 | 5; 6 | 6; 2 |
| 100 workers | 13 | 6 | 3 |
| Usage | 11 | 11 | 6 |
| All tokens; backup of 10 MB | 334; 448 | 183; 699 | 77; 198 |

The first version scanned or sorted all tokens for a wrong token, for a revocation, and on every server for each new token. Other programs took 0.5 to 1.9 of those cores. In four of five runs with 3,000 workers and the tokens, the load tool's own timers were 0.6 to 1.6 s late, and so were listings; two of those called no route. Two runs without the tokens passed, and so did the one with 1,000 workers.

50,000 workers need more cores, so they are sessions in `BenchmarkListWorkers`: a page of 100 takes 12 ms and one of 25,000 takes 80 ms, mostly outside the scheduler's lock.
Collecting lent time from each session held that lock for 25 ms. Heartbeats now add to their pool's sum.

### What 30,000 read tokens cost

Both clusters had 30,000 signed channels and three servers on three shared cores.

| | With the tokens | Without |
| --- | --- | --- |
| 3,000 workers, alternating, cores saturated: servers' cores | 1.69, 1.46, 1.64, and 1.44 with a profiler | 1.24, 1.23, 1.35 |
| Late listings in those | 508, 245, 225, 696 | 0, 0, 11 |
| 600 workers, both clusters at once: servers' cores | 0.69, 0.64 | 0.60, 0.60 |
| Late listings in those | 52, 0 | 0, 0 |
| One server's live heap | 128 MB | 80 MB |
| One garbage collection, about every 10 s: CPU time; duration | 0.28 to 0.42 s; 0.5 to 0.9 s | 0.13 to 0.30 s; 0.2 to 0.6 s |

No code for tokens appears in the profile, so garbage collection was the first guess. A later profile showed that most of the cost was **etcd's compaction**. Every 5 s it visited every key, however few had changed:
with 90,000 keys, 0.19 s of CPU time and 27 MB of garbage on each member, at the same instant. That was 11% of a server's CPU time and a quarter of its allocations, and it started the members' garbage collections together.

Now a database above 8 MiB is compacted once a sixteenth of it is new, and at least every minute. A small or busy one keeps its 5 s, so [its size is bounded as before](metadata-safe-start.md#keeping-the-database-level).
Members compare their hashes that much less often.

Three servers and the load tool shared two cores, with 30,000 signed channels and read tokens, 66 live channels and 2,000 workers. The builds alternated, and the first run had a profiler.

| | Every 5 s | By growth |
| --- | --- | --- |
| Violations | 386, 215, 364, 134 | 6, 0, 0, 3 |
| Slowest source, s | 7.4, 7.8, 7.8, 3.9 | 1.6, 0.8, 1.1, 2.0 |
| Servers' cores | 1.12, 1.15, 1.22, 1.00 | 0.86, 0.82, 0.81, 0.82 |
| Without the tokens: violations; cores | 0; 0.98 | 0; 0.82 |

Later the host was quieter, and no run had a violation: two of the old build took 0.75 and 0.76 cores, four of the new one 0.59 to 0.65, and three with `GOGC=1000` 0.58 to 0.59.
The remaining violations above are `result_delayed`, and are not traced. A garbage collection still takes 0.3 to 0.6 s on one processor. A registry with fewer pointers was not tried.
