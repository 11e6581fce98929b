# Matching jobs to preemptible workers

Unless marked otherwise, figures are from `sparecast sim --scale 0.2` (600 channels, 1,000 slots, three
servers, seed 1), as `capacity_share` / `missed_share`. Simulated results do not depend on the hardware.
The ablations were measured shortly before the last three changes in `shedding.md`.

## The problem

A 720p60 job takes 2.8 to 7.3 s, depending on the worker, and has at most 7.5 s. Conventional queues show what goes wrong:

| Policy | `preempt-800` | `preempt-half` | `noisy-capacity` |
| --- | --- | --- | --- |
| FIFO, visibility timeout 30 s | 0.835 / 0.069 | 0.759 / 0.139 | 0.991 / 0.033 |
| FIFO, 5 s | 0.810 / 0.077 | 0.746 / 0.145 | 0.887 / 0.065 |
| FIFO, 3 s | 0.401 / 0.212 | 0.724 / 0.157 | 0.508 / 0.185 |
| Earliest deadline first | 0.816 / 0.074 | 0.739 / 0.143 | 0.846 / 0.072 |
| Priority, full shedding at 0.4 s of backlog | 0.968 / 0.0039 | 0.969 / 0.0024 | 0.905 / 0.013 |
| Priority, 1 s (the baseline's default) | 0.970 / 0.0043 | 0.968 / 0.0031 | 0.910 / 0.015 |
| Priority, 2 s | 0.970 / 0.0051 | 0.960 / 0.0063 | 0.914 / 0.017 |
| Priority, 4 s | 0.965 / 0.0071 | 0.924 / 0.020 | 0.926 / 0.020 |
| This scheduler | 0.988 / 0.0004 | 0.979 / 0.0014 | 0.953 / 0.0024 |

Starting to shed at 200 ms of backlog instead of 0 raised the misses in all twelve comparisons.

## What we learned about lease queues

- No visibility timeout works when job times overlap the deadline. A short one duplicates healthy jobs,
  and a long one never retries in time; the best setting was the one that disables retries.
- Retries can do harm. FIFO without them beat EDF with them in `noisy-capacity`, because EDF spends slots
  on lost jobs that can no longer finish.
- A lease does two things that want different timeouts. Starting a second attempt is cheap to get wrong,
  so it happens after one missed heartbeat. Ending the first attempt and removing capacity is expensive, so
  it waits for 1 s. The owner accepts only the first result, so no lease is needed for correctness.
- Lease time must stop while the server is stalled. Otherwise one pause expires every lease at once.

## What we learned about deadline scheduling

EDF is optimal only while everything fits. In overload it starts each job at the last moment: in
`preempt-half` it publishes almost no 720p60 for two minutes while every slot is busy. The remedy is
to refuse to start a job that cannot finish. The queue is therefore a sorted slice and not a heap: a
slow worker seeks past the deadlines that it cannot meet, which stay queued for a faster one.

## Each mechanism by itself

Each row turns off one mechanism, with `--set scheduler.KEY=VALUE`.

| Setting | `preempt-800` | `preempt-most` | `noisy-capacity` | Elsewhere |
| --- | --- | --- | --- | --- |
| All on | 0.988 / 0.00036 | 0.951 / 0.0112 | 0.946 / 0.0021 | |
| `feasibility=false` | 0.988 / 0.00028 | 0.889 / 0.0114 | 0.691 / 0.0261 | |
| `hedging=false` | 0.988 / 0.00060 | 0.950 / 0.0115 | 0.933 / 0.0053 | `steady`: 22 misses instead of 2 |
| `assign_ahead=false` | 0.988 / 0.00044 | 0.944 / 0.0119 | 0.940 / 0.0025 | `distant-workers`: 0.798 instead of 0.943 |
| `speed_tiers=false` | 0.986 / 0.00045 | 0.950 / 0.0116 | 0.937 / 0.0029 | |
| `priority_wait=0s` | 0.986 / 0.00034 | 0.947 / 0.0122 | 0.938 / 0.0030 | |
| `preemption=false` | 0.988 / 0.00036 | 0.951 / 0.0112 | 0.946 / 0.0022 | `preempt-most`: inversions 0.0010 instead of 0 |
| `retry_reserve=0s` | 0.988 / 0.00039 | 0.949 / 0.0114 | 0.948 / 0.0020 | `preempt-800`: 720p60 p99 6.8 s instead of 6.2 s |
| `affinity_wait=0s` | 0.988 / 0.00031 | 0.950 / 0.0109 | 0.946 / 0.0019 | `steady` (scale 0.1): 4.0 source fetches per segment instead of 2.7 |
| `cost_learning=false` | | | | `preempt-half` with x264's costs and 15% noise: 0.945 instead of 0.983 |

Affinity costs a few misses and saves a third of the source bytes, which owned servers pay for, so it stays.
`retry_reserve` gains only latency.

## Wrong guesses and failures

- **Preempting only for the lowest rendition** changed nothing in four scenarios: 160p30 always found a
  slot. The inversions came from 480p30. Letting every rendition preempt removed them at no cost in pixels.
- **Assigning ahead without a limit** stacked short jobs on a 50 Mbit/s link, and `distant-workers` had
  42 gaps in 160p30 (full scale). One transfer per slot at a time gave none; `capacity_share` there fell from 0.981 to 0.957 in a step that had other changes too.
- **Measuring new workers only on 160p30** took 6 s for 4,500 of them. Any job with enough slack now does it.
- **Estimating peak throughput per attempt** let a worker that claimed 200 slots and instant encodes count
  2.7 times. The peak is now accepted work over busy time, and the bound is 2.
- **A burst's jobs waited for idle workers** until a later segment closed them, the lower renditions first:
  inversions were 0.0047 in `upload-bursts` (full scale). Blocking the siblings of a closed job did not help.
  Giving up after 2 s gave 0.00003 (scale 0.3).
- **The first real run** had a 160p30 p99 of 3,151 ms against 332 ms in the simulator, and three gaps. The
  worker gave its slot to whichever job saw the shared source first. It now encodes in order of assignment.
- **Grace periods went unused,** which kept `ci-runners` at 0.93; `shedding.md` has the fix.

## Simulator speed

On a 32 vCPU AMD EPYC VM shared with other load, `steady` at full scale first took 36 s. The profile was
flat and dominated by cache misses over 4.8 million heartbeats. Removing their allocations and most heap
updates gave 25 s. Running each server with its workers and channels in parallel, with a barrier every
25 ms of virtual time, gave 17 s and kept the result deterministic. These were single runs under varying load;
three later ones took 18.8 to 20.3 s at a load average of 50. A locked thread per server then took a 110 s run from
6.1, 6.8 and 6.2 s to 6.7, 5.2 and 5.6 s (alternating), and the full run takes 13.6 to 14.2 s at a load average of 20.
The goal is 12 s.

An idle 4 vCPU VM was no faster: 15.2, 16.8 and 21.5 s, with 29 to 37 s of user time on three threads. They slept at each of
10,000 barriers, and waking a virtual processor is slow. Spinning for up to 2 ms gave 12.5 s, and a window of 50 ms 11.7 s
(9.3 s on 8 vCPUs). On the shared VM, an 80 s run went from 6.7 and 7.9 s to 3.2 and 3.4 s (alternating). Loading each step's members
ahead (12.9 s against 12.5) and a longer event ring (3.5 and 3.4 s) gained nothing.
