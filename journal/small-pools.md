# Pools with a few workers

## The problem

A worker is attached to one server, and each server schedules its own shards. With one worker and three
servers, the controller moved the worker to a starved server every 1.5 s. It lost its measurements each
time, was counted on two servers, and used one of its four cores. `make demo` showed this to every new user.

## Options

- **Attach each worker to every server.** Three schedulers would then share slots that none of them can predict.
- **Put all shards on one server.** Its failure would interrupt every channel.
- **Send the jobs to the workers' server.** Results already reach the owner from any server, because jobs
  survive a failover. One message type was missing. No message closes a delegated job: its transfers are
  refused, and it expires. We built only this one.

`small-pool.yaml` (6 channels; 4 workers, for 40 s only one), one run each on a shared 32 vCPU AMD EPYC VM:

| | `capacity_share` | `missed_share` | Transitions/min | 160p30 gaps |
| --- | --- | --- | --- | --- |
| `sim`, workers take turns | 0.845 | 0.056 | 2.04 | 5 |
| `sim`, delegation | 0.862 | 0.006 | 0.36 | 0 |
| `bench`, workers take turns | 0.867 | 0.036 | 1.22 | 5 |
| `bench`, delegation | 0.860 | 0.007 | 0.43 | 0 |

The remaining misses come with the losses of workers. Delegation first ended at six workers per server. Reports of
different ages count a moving worker twice, so gathering 11 workers could end it; the limit is now twice the entry.

The reserve of 0.25 / sqrt(slots) left a quarter of a single worker idle. Halving it took simulated
`small-pool` from 0.865 to 0.906 with the same misses, so it is now limited to 8%.

## Real workers on separate machines

Three servers (2 vCPUs), 16 channels, and four machines (4 vCPUs, AMD EPYC) with one `sparecast worker` each,
at idle priority with `rounds_per_pixel: 5`. One machine ran two busy loops from 20 s. Workers were frozen
at 60, 120 and 180 s. Capacity is each machine's encoder benchmark, halved beside the busy loops.

The controller saw only 0.8 of that capacity. The first guess was that the meter charged the wait for the commit
to the worker. It did, and no longer does, but the ratio stayed. The workers really were that slow: the idle
encoder was called for 15 ms at a time, and each call wakes several threads. With 120 ms, the share of the
benchmarked capacity that was published rose from 0.68 to 0.81. The rest is the reserve, the line's step of one channel,
and the worker beside the busy loops, which keeps one slot of the two free cores.

In the last run, sources took up to 3.3 s to be listed instead of 0.25 s, from the start and regardless of
the workers, and the modelled viewers stalled for 10.7 s in all. The cause was not found.
