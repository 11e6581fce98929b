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
the workers, and the modelled viewers stalled for 10.7 s in all. The cause is in the next section.

A later run had four one-slot worker processes, each on its own core of one AMD EPYC VM, 7 channels, `rounds_per_pixel: 3` and
payload scale 0.1. Three workers were frozen in turn. Sources were listed within 132 ms, one job was missed, and no viewer stalled.
The controller measured 172 to 195 Mpixel/s per worker, against 167 in a short benchmark, and admitted 0.88 of that with three workers, 0.72 to 0.89 with
two and 0.75 with one. So the loss is the reserve of 9% and the rounding down to a whole channel's 720p60 (55 Mpixel/s), not the measurement.
In `few-machines` at loads from 0.55 to 0.8, half the reserve gained 2 to 3 points and raised the misses by 30 to 100%. We kept the reserve.

## Late sources and late results add up

The stalls need no real worker. `bench` with timers and punctual sources had none (`few-machines`, 1,000 viewers). `late-sources.yaml` delays sources by up to
3.3 s, as in the run with stalls. In its largest stalls a source was 3.2 s late and its 720p60 took another 7.2 to 7.4 s, where the viewer had joined at 2.2 s.
A viewer three segments behind the edge, which may see an entry 2 s late, survives a shift of about 6 s. The limit on append intervals did not apply, because the source was late.

| Deadline of a late segment | `stall_seconds`, seeds 1 to 6 | Mean `missed_share` |
| --- | --- | --- |
| 7.5 s after the save | 2.1, 0, 1.7, 1.0, 3.3, 0 | 0.026 |
| 7.5 s after the previous append, but at least 4 s after the save | 3.3, 0, 0 (three seeds) | 0.032 |
| 7.5 s less the source's delay, but at least 4 s (**chosen**) | 0, 0, 0, 0, 0, 0 | 0.031 |

The second failed because the previous append can be late itself. The price is more gaps for late sources: simulated `churn` misses 0.0018 instead of 0.0012.
Nothing helps a source that is more than about 4 s late. Why the sources of the first run were late is unknown; its machines are gone.

## Flapping with short jobs

The audit left three workers with jobs of 3 to 100 ms, and the line kept moving. A trace of the controller's inputs showed capacity
changing by up to 30% between reports. `short-jobs.yaml` with `model.encode_noise=0.7` reproduces it. There were two causes:

- An encode that differed from the average by a factor of 1.65 discarded the average, even if it had taken 3 ms. Half a second of it now survives.
- A swing had to exceed 1.12 + 4 / workers to count as unstable, which allows for workers that move. With three workers that is 2.45,
  so the line followed every sample. While the number of workers is constant, 1.05 now suffices.

Seeds 1 to 5, means. Without noise the scenario has 0.91 and 0.09.

| Step | `capacity_share` | Transitions/min |
| --- | --- | --- |
| Before, with the 8 s hold after a reversed restore | 0.720 | 0.337 |
| The scheduler's changes | 0.842 | 0.304 |
| And swings of 5% at a constant worker count (**chosen**) | 0.866 | 0.136 |
| Instead: any shed of 5% within 20 s of a restore is a swing | 0.860 | 0.152 |
| Instead: a fall of 5% since the last restore, with no fewer workers, is a swing | 0.859 | 0.143 |

The last two mistook real losses for noise: `staircase` missed twice as much with one, and `ci-runners` lost 2 points with the other.
A wider deadband, and a longer memory of the contended throughput, changed the transitions by less than their spread.

The audit also restarts and bans popular channels, and the line followed those dips of demand. While the capacity is unstable at a constant worker count, a
restore now needs room for 8 s. With 15 restarting channels added to the scenario, that took the transitions from 0.217 to 0.132, for 2.7 points of `capacity_share`;
without them, 0.136 became 0.121. Applied to all unstable capacity, it cost `noisy-capacity` 1.4 points.

In the audit itself (`-audit.faults worker-loss`, five cores, seeds 1 to 3), we counted the segments that kept other renditions than their predecessor:

| | From 18 to 39 s, with three workers | Whole run, with the loss and the return |
| --- | --- | --- |
| Before | 59, 40, 35 | 237, 243, 182 |
| Without the delay of restores | 46, 27, 38 | 166, 160, 167 |
| With it | 26, 19, 4 | 162, 160, 157 |

The first finding, on a machine with a load average of 30 to 110, was worse than these runs before the change. It was not repeated under such load.

The same traces showed three other faults:

- Affinity assigns to busy workers, and applied to each rendition only while its queue was short. A long 360p30 queue was starved by higher
  renditions: `inversion_share` was 0.022 with 1 Gbit/s links, and is 0.
- Results that waited for their commit counted toward a slot's eight jobs. Without that, the same case went from 0.77 to 0.83.
- After workers had returned, one dip made the minimum of the *earlier* shortfall the budget: 961 admitted of 2,400.
  A large gain now ends the caution, and a new swing ignores much lower samples.

In one full audit, three workers that had room for half of 720p60 shed 360p30 for half of the segments. A traced repetition did not show it. One way to get
there is an instant without capacity while the pool is unstable, which set the budget for 20 s: a unit test reproduces that. The minimum now counts as at
least the mean divided by 1.6. That this was the audit's cause is not proven.

## Gaps after a graceful restart

The audit, with 12 workers, twice had 30 or more gaps in 160p30 after a graceful restart. In the logs of one run, all workers were on the delegate,
and the restarted server was the controller. Another server then had 21 new shards and no worker for 6.5 s.

Random restarts did not reproduce it. It took a delegated pool and a restart of the controller: one of 12 workers pauses for 3 s before each
restart, and a patched `bench` restarts the servers in turn. With every report logged, the old code showed the same 6.5 s. Two faults had to meet:

- A new controller judged the pool by its first report. If that was the delegate's, 12 workers on one server looked large, and delegation ended
  with all workers on that server. It now changes nothing for its first 0.5 s.
- Before 344fb20 it moved no worker until its first decision about the line. The drain held that for 4 s, and the stop of the same server renewed the hold.

The audit's run was recorded as a build without the drain's hold. Its first move came 4 s after the stopped server's timeout all the same, so the match is by timing only.

After 344fb20, the move to a server without workers still shared the conditions of rebalancing: 1.5 s since the last move, a steady supply, and a line that
every server had applied. It also sent one worker, however large the server's share, and rebalancing could take that worker away again. It now has
none of these conditions and sends the share, and a server with demand keeps one worker.

`bench`, 30 faults per run, load 0.7, 100 channels (60 with up to 6 workers), up to nine clusters on 8 vCPUs of an AMD EPYC VM. Cells are the longest and
the total time for which a server reported waiting jobs and no worker, in steps of 0.25 s. Up to 0.25 s also appears when a job waits for its delegation.
The first row's two older builds also shared their cores with simulations for half of the run.

| Workers and fault | Before 344fb20 | With 344fb20 | Now |
| --- | --- | --- | --- |
| 12, delegated, restarts in turn | 6.5 s / 29.6 s, **103 gaps** | 1.25 / 12.5 | 0.25 / 2.7 |
| 12, random restarts | | 1.75 / 9.8 | 0.5 / 3.5 |
| 12, random crashes | | 1.75 / 10.5 | 1.0 / 4.7 |
| 12 with 8 channels, so jobs of seconds | | 1.0 / 1.5 | 0.25 / 0.2 |
| 3 | | 0.75 / 2.0 | 0.5 / 3.0 |
| 6 | | 0 / 0 | 0.25 / 1.5 |
| 10 | | 0.75 / 2.5 | 0.25 / 2.0 |
| 30 | | 0 / 0 | 0 / 0 |

No other run had a gap in 160p30. The run with 3 workers had a `capacity_share` of 0.956 against 0.985 before, with twice the steal. Three seeds of
both builds side by side then gave 0.999 to 1.001 for each. The audit passed a loss of workers and 30 restarts, with no gap in any rendition around the restarts.

The simulator found a third fault. A new owner may assign a job to the worker that is still uploading its result for the old one. The whole work was then
credited for a few milliseconds: one worker counted as 150, and rebalancing moved the other ten away. Jobs that a worker brings along now measure nothing.
The real runs never overstated a server's capacity per worker by more than 1.7.

Simulated: nine pools of 1 to 30 workers at loads of 0.7 to 1.5, `model.encode_noise=0.4`, 30 restarts or crashes each, seeds 1 to 8 (4,320 faults).

| Step | 160p30 gaps | `missed_share`, 12 workers and 100 channels at load 1.5, crashes |
| --- | --- | --- |
| With 344fb20 | 18 | 0.0056 |
| The controller's changes | 17, in other pools | 0.0007 |
| And no measurement of such jobs | 0 | 0.0005 |

The simulated results of the 23 scenarios in the manual's two tables did not change in any digit.

We did not build the alternative, in which a server without workers delegates its own jobs. It would not wait for a worker to finish its jobs,
but it needs a delegate per server, and the remaining wait is a small part of the 7.5 s deadline.
