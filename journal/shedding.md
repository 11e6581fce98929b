# The cut line

Unless marked otherwise, figures are from `sparecast sim --scale 0.2` (three servers, seed 1), as
`capacity_share` / `missed_share` / `transitions_per_minute`.

## The problem

Shedding by backlog is efficient but flaps: the tuned priority baseline has 0.910 / 0.015 / 1.30 in
`noisy-capacity`. Feed-forward shedding at 95% utilization with a 20 s hold is stable, but cannot exceed
0.95, and the hold alone costs 16 points in `preempt-most`. We wanted both.

## Each mechanism by itself

Each row changes one setting, with `--set shedding.KEY=VALUE`. These runs precede the last three changes below.

| Setting | `preempt-800` | `preempt-most` | `noisy-capacity` |
| --- | --- | --- | --- |
| Defaults | 0.988 / 0.0004 / 0.03 | 0.951 / 0.0112 / 0.30 | 0.946 / 0.0021 / 0.14 |
| `utilization=0.95` | 0.966 / 0.0004 / 0.04 | 0.945 / 0.0112 / 0.30 | 0.917 / 0.0016 / 0.14 |
| `fast_restore_hold=20s` (always hold) | 0.979 / 0.0003 / 0.03 | 0.789 / 0.0120 / 0.30 | 0.946 / 0.0021 / 0.14 |
| `restore_hold=0s` (never hold) | 0.988 / 0.0003 / 0.03 | 0.950 / 0.0112 / 0.31 | 0.972 / 0.0027 / 0.57 |
| `overcommit=0` | 0.988 / 0.0004 / 0.03 | 0.951 / 0.0112 / 0.30 | 0.895 / 0.0015 / 0.07 |
| `rebalancing=false` | 0.921 / 0.0029 / 0.12 | 0.941 / 0.0117 / 0.31 | 0.939 / 0.0052 / 0.23 |
| `drain_time=0s` (no feedback) | 0.988 / 0.0004 / 0.03 | 0.952 / 0.0113 / 0.29 | 0.944 / 0.0023 / 0.15 |
| `safety_factor=0` | 0.996 / 0.0004 / 0.03 | 0.956 / 0.0113 / 0.30 | 0.953 / 0.0027 / 0.16 |

- Feedback matters only where some capacity is unusable. Without it, misses rise from 0.0016 to 0.0039 in
  `distant-workers`, from 0.0021 to 0.0033 in `aligned-phases` and from 0.0075 to 0.0089 in `busy-hosts`.
- The safety factor is for small pools. Adding it at scale 0.02 took the misses of `preempt-800` from
  0.0018 to 0.0011, and of `noisy-capacity` from 0.0063 to 0.0039 (worst of three seeds).
- Deadlines leave about 3 s of slack, so the queue can carry a 7 s dip. That is why admitting more than the
  minimum works. At scale 0.4, an overcommit of 0.4, 0.5 and 0.6 gave 0.940, 0.952 and 0.958, with 0.08, 0.09
  and 0.11 transitions. We chose 0.5, because real servers miss more than simulated ones.

## Wrong guesses and failures

- **Counting every abandoned job as inefficiency.** Those of a mass loss drove the factor to its floor, and
  `preempt-most` had 0.747 (full scale). Jobs abandoned within 8 s of an overload no longer count.
- **Restoring at once, and backing off after the first reversal,** cost one needless flap: 0.138 transitions
  in `noisy-capacity` against 0.108 with caution after every loss (full scale).
- **Measurement noise looked like unstable capacity** in a pool of ten workers (0.797 in `preempt-most` at
  scale 0.02) and while costs were being learned at start-up. The threshold now grows for small pools, and
  no hold applies while demand ramps up from nothing.
- **Shedding a bursting channel's renditions** would break the shed order across channels, so the scheduler
  deprioritizes its jobs instead. For the same reason a server without a controller stays within one rendition.

The last three changes:

- A deadband of 3.5% instead of 2% while capacity is unstable took the transitions from 0.22 to 0.16 at scale 0.02
  (measured together with the delay of moves, below).
- The fast hold went from 500 to 250 ms, which gained 0.25 points in `preempt-most`.
- In one seed of three, `preempt-most` had 0.912 (full scale). Reports of different ages during the mass join
  showed a false imbalance, 1,000 workers moved, and their brief double count looked like a swing. Moves now
  wait while capacity changes quickly, and a swing counts only below the demand.

Most of the remaining loss in `preempt-most` is the work that was running on the lost workers.

## What real servers showed

`bench` at full counts and payload scale 0.005, on three server VMs and two load VMs (AMD EPYC), one run each.
With 6 vCPUs per server, `steady`, `preempt-most`, `lease-storm`, `decline` and `zombies` passed at once. Two runs failed.

**`preempt-800` had 0.878 / 0.0051** on servers of 5 vCPUs. One of them was saturated, and had 23,874 of the 25,973
jobs abandoned in three runs. The cluster-wide feedback shed on all servers, down to 0.75 of the demand with 0.93 available, and that server
still missed. `--set model.server_slowdown=40` gave similar misses in the simulator: 0.952 / 0.0057 / 0.19. A server that misses more
than the others now gets more workers: 0.968 / 0.0016 / 0.09. Driving this by jobs that were never started changed
nothing, because most late jobs had been started. The run was not repeated on servers that small.

**`noisy-capacity` had 0.175 transitions per minute.** Most transitions are misses, two for each. With modelled delays raised to
60 ms, the simulator was swept; the wait after which a lower rendition takes any worker mattered most:

| `priority_wait` | `noisy-capacity` | `lease-storm` | `preempt-most` |
| --- | --- | --- | --- |
| 300 ms | 0.947 / 0.0024 / 0.13 | 0.970 / 0.0042 / 0.16 | 0.950 / 0.0116 / 0.31 |
| 1 s | 0.958 / 0.0023 / 0.12 | 0.972 / 0.0039 / 0.16 | 0.950 / 0.0115 / 0.31 |
| 1.5 s (chosen) | 0.964 / 0.0021 / 0.11 | 0.970 / 0.0035 / 0.16 | 0.950 / 0.0111 / 0.31 |
| 2.5 s | 0.967 / 0.0021 / 0.11 | 0.968 / 0.0038 / 0.16 | 0.950 / 0.0106 / 0.32 |

In a dip every job waits 300 ms, so the speed tiers had stopped applying just when they mattered. `bench` went from 0.944
and 0.946 to 0.969 and 0.968. The longer wait raised the inversions of `upload-bursts` from 0 to 0.0044, until a queue
that holds two segments of one channel stopped waiting.

Also:

- A real result is credited after its commit, which took up to 500 ms, while the deadline ends before it. That wait was learned as
  upload time. The simulator never had this error.
- Filling grace periods took `ci-runners` from 0.931 to 0.966 in the simulator, and from 0.935 to 0.967 in `bench`, with no miss.
- `capacity_share` can exceed 1 because pixels are attributed to the second in which their source was saved. Segments
  saved just before a loss of demand, or the end of the interval, use capacity after it.

**Shards that move hid their demand.** The old owner dropped a channel at once, and the new one saw it with its next segment. While a returned
server got its shards back, 10% of the demand was missing, and the line moved back and forth. The old owner now counts the channel until that segment is due.
In `bench` (`failover-in-shortfall`, scale 0.07, seeds 2 and 3), transitions went from 0.265 and 0.195 to 0.160 and 0.144, and `capacity_share` from 0.926 and 0.948
to 0.936 and 0.949; those runs applied it to ended broadcasts too, which cost simulated `flash-crowd` 0.6 points and was dropped. A returned server still gets
shards before it has workers for them.

**The simulator's commits** went from 25 ms for each shard to the servers' 100 ms for all, with the worker credited after the commit. At scale 0.1, no mean
`capacity_share` of the eight main scenarios moved by more than 0.15 points, and the longest append interval rose by 50 to 80 ms.

Not explained:

- After a loss, `bench` needs 12 to 20 s at three quarters of the budget to drain the backlog, and the simulator about 8 s.
  That is most of their difference.
- One 80 s run of `preempt-half` stalled for 8 s before any loss, and reported 899 late listings. Its VMs had lost 3 to 29% of
  their busy time to other guests. Two repetitions, one on the same VMs, had no violation.

## A drain holds the line

Once a moved shard's demand stayed counted, a graceful restart in `server-faults.yaml` at full counts shed 28% of 720p60 for 20 s at a load of 0.8 (`capacity_share` 0.982
instead of 1.000). The draining server's workers are unmeasured at their new servers for a second or two, so the capacity read two thirds. Before, a third of the demand had vanished
at the same moment, which hid that. A drain now holds the line for 4 s, as a failure does. The simulator did not show it, because its servers do not drain.

## The rules as built

These are the rules of release 0.3.1. [Saturation](line-order.md) and [the assignment](scheduler-assignment.md) have changed since.

Every 250 ms each server reports its capacity, backlog and demand to one controller. The line gives jobs to all of the capacity,
rounded to the nearest channel by at most 3%. A short queue absorbs the fluctuation.

| Situation | Response |
| --- | --- |
| Capacity falls, and jobs queue up | Advance the line at once. |
| More than 0.4 s of work stays queued for 4 s | Give jobs to up to 25% less until that ends. |
| Capacity returns | Restore after 250 ms. Within 20 s of a loss, only if the gain is over 60%. After a restore that had to be undone at once, wait 8 s. |
| Slots stay idle | Raise the measured capacity by up to 15%. If over 40% of the workers are idle for 12 s, count them all. |
| Jobs queue up and miss their deadlines for 16 s | Lower the measured capacity to what is delivered. |
| The slots' speed varies | Use its mean over 8 s. |
| Capacity swings by more than 12% | For the next minute, use the midpoint of its minimum and mean over 20 s. If the swings are in the speed, also keep 3.5% free, and restore only after 8 s with room. |
| Capacity and demand differ between servers | Move workers, at most every 1.5 s; at once to a server without any. A worker finishes its jobs first. A server that misses more deadlines than the others gets up to 30% more. |
| A server fails or begins to drain | Hold the line for 4 s while its workers reconnect. A new controller continues from the servers' line. |
| The servers' [disks or links saturate](../docs/sizing.md#saturated-disks-and-links) | Halve the work every 2 s. Restore from 8 s after the end, over up to 24 s. |
| No controller answers for 3 s | An overloaded server advances its own line, within the same rendition, and restores nothing. |

### Small pools

A worker serves one server at a time, so a few workers cannot be divided in proportion to demand. The controller then names one server as the **delegate**.
All workers move to it, and the other servers send it their jobs. Each owner still accepts its own results.
A pool is small below four workers per server, or below 40 workers and 400 slots. It stays so up to twice those numbers.

A server whose delegate has failed, or that has no worker, sends its jobs to the controller's server.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

Cells are `capacity_share` / `missed_share` / transitions per minute. Real runs have full counts, TLS and payload scale 0.005, on 8 vCPU AMD EPYC VMs with 1 to 22% of steal.

### Where capacity went in a shortfall

With bundles (abf0b7b), six standard scenarios were worse in the simulator than with 90693ca, and `distant-workers` had 0.9125 on real servers against 0.970 simulated.
The plots showed too much shedding for 15 s after each loss. **That was the wrong guess:** a sample of every slot's state showed no idle slot in those seconds. The shedding only drained the queue.
Traces of the controller on real servers, and those samples, showed five other causes.

1. **Slots waited for fetches.** The next bundle was assigned one estimated fetch ahead, and that estimate tends to the minimum.
2. **A backlog sustained itself behind slow links.** After a wait of 1 s the lowest rendition ran alone: 0.1 s of encoding behind 0.9 s of fetching. Real servers reached that state again
   40 s after the loss, and the simulator did not. It also lacked checks and the dispatcher's tick, which explain only 0.5 points.
3. **Restores were late.** Returning workers counted after their first results, and while much is shed there are too few jobs to measure them.
4. **Any dip set the budget for 20 s.** Hosts that were busy for a moment left 35% of a pool idle. A stall of one real server kept 22% shed for 12 s at a capacity of 110%.
5. **Slices cost 1.85%** in `preempt-800`, which whole jobs did not pay.

### The branch's changes, each by itself

`capacity_share` at scale 0.2 with `model.message_delay=25ms`, means of seeds 1 and 2.

| Change | `preempt-800` | `preempt-half` | `preempt-most` | `distant-workers` | `busy-hosts` |
| --- | --- | --- | --- | --- | --- |
| None | 0.9831 | 0.9777 | 0.9460 | 0.9581 | 0.9635 |
| Assign 1.5 fetches and 100 ms ahead | 0.9850 | 0.9794 | 0.9480 | 0.9724 | 0.9649 |
| The lowest rendition stays in its bundle | 0.9830 | 0.9781 | 0.9469 | 0.9676 | 0.9640 |
| New workers count at once | 0.9839 | 0.9803 | 0.9636 | 0.9609 | 0.9640 |
| A meter window of 4 s instead of 10 s (now 3 s) | 0.9831 | 0.9777 | 0.9460 | 0.9599 | 0.9679 |

The following were measured on top of those, at scales of 0.1 to 0.5.

- **No caution after a loss.** 128 cores that lose 16% and then half, while a quarter slow down: 0.875 to 0.895. `ci-runners`: 0.967 to 0.980.
- **The trend.** In `decline` the queue grew to 5 s before the last worker left, and 160p30 was missed 4 s too early. Extrapolating a fall took the misses from 0.0122 to 0.0079,
  and a rise the share from 0.976 to 0.984. Two steps of 2 s mistook a single loss and noise for trends; four of 1 s do not.
- **A gentler drain** below 1 s of excess took the transitions of `preempt-800` from 0.033 to 0.026, and a limit of 18% those of `preempt-most` from 0.320 to 0.306, with the same misses.
- **A smaller reserve in a calm shortfall** took `preempt-800` from 0.9873 to 0.9903. Under every backlog, it cost a pool with noisy encodes 1.3 points and left gaps in 160p30, so it follows the noise and the retries.
  **It has a price:** when a server fails in such a shortfall, its channels lose about 13 segments of 160p30 at scale 0.2 instead of none, and `failover-in-shortfall` misses 0.0018 instead of 0.0008.
- **A deadband of one group of channels.** The line used to alternate between two groups every 8 s.

Two of these changes opened gaps in 160p30, which had their own causes. Workers with false slots passed as slow links just under a limit of 1 s; their uploads now tell the two apart.
In `upload-bursts`, a later segment's listing closes jobs before their deadline; such a segment's lowest rendition now goes first (44 gaps in two runs, then none in three).

### One detector of swings

It replaces the caution, the filter for noisy speeds, the overcommit, the hold after a reversed restore and a new controller's inherited limit. The first return of capacity is now always followed.
Rows are variants of `noisy-capacity`, at scale 0.1, as means of three seeds.

| Workers lost, and for how long in each period | abf0b7b | The branch |
| --- | --- | --- |
| 26%, 7 s of 14 | 0.950 / 0 / 0.057 | 0.997 / 0 / 0.044 |
| 26%, 10 s of 20 | 0.961 / 0 / 0.055 | 0.970 / 0 / 0.054 |
| 26%, 15 s of 30 | 0.956 / 0.0001 / 0.233 | 0.956 / 0 / 0.091 |
| 26%, 30 s of 60, which both follow | 0.979 / 0 / 0.161 | 0.990 / 0 / 0.124 |
| 10%, 7 s of 14 | 0.945 / 0 / 0.072 | 0.958 / 0 / 0.063 |
| 40%, 3 s of 7 | 0.866 / 0.0002 / 0.058 | 0.954 / **0.0039 / 0.174** |

Discarding the history at a new low, as before, raced with a fall that spans several reports: one seed had 1.4 transitions per minute. Samples are now clamped to the levels that have repeated.

### What else was removed, and what stays

- **Extra workers for a server that misses deadlines** gained nothing at `model.server_slowdown=40` (0.9794 against 0.9788), and are gone.
  At 150, one server of three attracted 72% of the workers, because it lowered the mean that bounded it. With the median it gets 50%, and the share is 0.38 instead of 0.22. The simulator has no health signal to remove such a server.
- **The delegate stays.** Without it, `small-pool` has 0.78 and `few-machines` 0.72.
- **Moves to a server without workers, and the estimate from idle workers,** change no simulated scenario. They stay for the real faults in [small pools](small-pools.md).

Without gain, and not kept: draining before the queue has stood for 4 s, ignoring the queue of a minority of servers, hedging the lowest rendition earlier, and ending delegation only with a short queue.
Giving 720p60 and the lower renditions separate whole jobs would avoid most slices with timers. It doubles the fetches and is useless with a real decoder, so we did not build it.

### Seeds that were not used for tuning

Simulated at full counts, worst of seeds 11 to 13.

| Scenario | 90693ca | The branch |
| --- | --- | --- |
| `preempt-800` | 0.9902 / 0.0003 / 0.025 | 0.9906 / 0 / 0.022 |
| `preempt-half` | 0.9822 / 0.0007 / 0.122 | 0.9874 / 0 / 0.101 |
| `preempt-most` | 0.9524 / 0.0124 / 0.323 | 0.9712 / 0.0109 / 0.309 |
| `lease-storm` | 0.9753 / 0.0034 / 0.154 | 0.9826 / 0.0017 / 0.139 |
| `noisy-capacity` | 0.9703 / 0.0015 / 0.128 | 0.9911 / 0 / 0.046 |
| `decline` | 0.9784 / 0.0071 / 0.389 | 0.9904 / **0.0075** / 0.385 |

The mean of `preempt-800` is still lower, 0.9908 against 0.9913, and so is the worst of seeds 1 to 3, 0.9904 against 0.9912.
In `decline` no worker exists for 10 s, and a deadline of 5.5 s allows no less than about 0.0064. Extending it while no worker exists would gain about 0.001, but delay the fallbacks just when viewers depend on them.

**Verification** (`model.verification=false`) costs at most 0.0001 in `preempt-800`, `preempt-half` and `distant-workers`, where decoding is free. In `real-ladder` it costs 0.3 points (20 seeds).

### The branch on real servers

| Build | Runs, with seed 1 |
| --- | --- |
| abf0b7b | `distant-workers` 0.9125, `busy-hosts` 0.957, `preempt-half` 0.975; `zombies` at 13,510 writes per second passed |
| abf0b7b | `slow-cores` 0.988, **invalid** (21% of steal), with 44 late listings in its first 7 s |
| The branch, shortened | `distant-workers` 0.973 with five gaps in 160p30, `preempt-800` 0.984 over 175 s with one, `slow-cores` 0.9996 |

In the invalid run, one server stalled while 7,300 workers opened their connections, on VMs whose memory had never been touched. Later runs wrote to 6 GB of it first. That this was the cause is not proven.

`publish_ms_p99` includes a run's first segments, which are 1.7% of all. The typical speed was a mean of 200 samples, or 0.4 s, and at a cold start fast and slow workers deliver in waves.
That extended deadlines, and a 60 s simulation of `steady` had 4,016 ms. With two samples per worker it has 3,832 ms.

### The runs on its final build

Six clusters ran side by side, on hosts with much steal. Five runs had more than 6 s between appends, up to 6.57 s.
The design allows 5.8 s plus a commit, and these runs had sources up to 0.7 to 1.9 s late; we did not trace the intervals. Six runs with seed 1, on two of the clusters, were invalid:

| Scenario | Steal of a load VM | `capacity_share` | Violations, nearly all late listings |
| --- | --- | --- | --- |
| `distant-workers` | 64% | 0.884 | 1,671 |
| `slow-cores` | 52% | 0.796 | 47,971, of which 23 were unread objects |
| `steady` | 63% | 0.999 | 2 |
| `preempt-800` | 61% | 0.980 | 17 |
| `preempt-half` | 49% | 0.950 | 736 |
| `lease-storm` | 54% | 0.972 | 647 |

The VMs were gone before `noisy-capacity`, `decline` and a third `busy-hosts` had finished. Two runs at full counts on 10 and 11 shared cores of one machine overloaded it, with thousands of violations, and were stopped.
Six more at scales of 0.2 and 0.3 also had a load average of 50 to 90 around them; four were stopped, and the other two had violations and no usable figure. So `noisy-capacity` and `decline` are only simulated.

**Open.** In one of about 25 server failures, an audit saw a pool of 12 workers shed all but 160p30 for 4.5 s. From the code: if the delegate was also the controller, its successor
decides before any worker has reconnected, and the hold that follows keeps that line. This was not reproduced.
