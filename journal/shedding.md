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
