# The servers' CPU in the simulator

## The problem

The simulator's servers had unlimited CPU time, so it could not show a survivor [falling behind](bugs/matching-without-bound.md). Virtual time cannot either: its clock stands still while code runs.

## The model

With `model.server_cores`, each server has one FIFO run queue for messages, sources, fetches, results and handshakes. The tick takes the steps that the real scheduler counts, ahead of that queue, but at most half of the time.
A tick inside the FIFO queue would run once per queue length and so take a few percent, whereas the profile of the collapse showed 46%.

The costs are from CPU profiles of three servers, 10 s each, in `bench` with 750 channels, TLS and `--payload-scale 0.01`. That shared VM took 12.4 ms per segment, and the one that collapsed about 6 ms, so the defaults are half of the profile.

| Cost | Profile | Default |
| --- | --- | --- |
| A control message, with its reply | 55 µs | 28 µs |
| A fetch | 300 µs | 150 µs |
| One rendition of an upload, with its copies | 220 µs | 110 µs |
| The rest, per source: ingest, etcd, playlists, viewers, garbage collection | 8.6 ms | 4.3 ms |
| A step of matching, from `BenchmarkBacklog` | 8 to 40 ns | 10 ns |
| The handshakes of a worker or publisher that changes its server | Not counted | 2 ms, an estimate |

Repair and admission are not modelled, so a real survivor collapses with more headroom.

## The result

`server-loss`, seeds 1 and 2, before the rule for a [congestion](bounded-matching.md#congestion). Two servers need about 0.75 cores each. `scheduler.bounded_matching=false` restores the repeated sizing.

| Cores | Unbounded: slowest source 45 s after the loss, s | Gaps in 160p30 | Bounded: the same, s | Gaps in 160p30 |
| --- | --- | --- | --- | --- |
| 0.78 | 15.5, 9.9 | 3,712, 7,906 | 0.8, 0.8 | 0, 0 |
| 0.75 | 9.4, 10.3 | 8,828, 8,251 | 0.9, 1.5 | 2, 1 |
| 0.72 | 10.1, 10.8 | 9,166, 8,789 | 1.6, 1.7 | 41, 40 |

Without the publishers' handshakes, 0.78 cores did not collapse: it takes a burst to start. Bounded matching alone does not bring the ladder back there; `capacity_share` stayed under 0.5.
