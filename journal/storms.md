# Storms

`storm` loses two thirds of its slots within 12 s, and a server in the middle. Figures are `capacity_share` / `missed_share` from `sparecast sim --scale 0.2`.

## Where the points went

Release 0.3.1 had 0.894 / 0.061. With bounded matching it was 0.903 / 0.059, and a trace of every attempt and report gave:

| Idle in the shortfall | Shed beside ample capacity | On lost workers | For jobs that missed | Decoded again | Slices | Done twice, or cancelled |
| --- | --- | --- | --- | --- | --- | --- |
| 3.4 | 2.2 | 1.2 | 0.9 | 0.8 | 0.7 | 0.7 |

**The wrong guess was that the loss costs the capacity.** It causes the misses: the line was held for the failover while up to 2.2 times the capacity was admitted.
Most points were lost when the workers returned. They counted only after a result, the returned server knew no costs and measured a fraction of their speed, and it got shards without workers.

## The changes, in the order of their measurement

Seed 1, or the mean of up to eight seeds; runs differ by about 0.003, so small steps are not significant.

| Change | Result |
| --- | --- |
| The budget is the capacity 3 s ahead, also during a hold; new workers count at once | 0.900 / 0.044 |
| By itself on that: late jobs without room are no backlog | 0.909 / 0.043 |
| By itself on that: 5 s ahead, and 60% of that during a hold | 0.908 / 0.017 |
| Both, and a returned server adopts another's estimates | 0.932 / 0.011 |
| A shard's new owner repeats no job of the previous one; caution needs a real fall | 0.947 / 0.015 |
| Workers move while the line changes; moves and a shrinking pool are no swing | 0.951 / 0.014 |

The simulator also gained the workers' repeat of held slices, which real ones already had.

- **The trend is measured by the schedulers**, as the least loss of slots in three consecutive half seconds. A new controller has it at once, one mass loss leaves it at 0, and slow hosts are no trend. A worker that is heard again is subtracted, or `brief-pauses` shed.
- **The other design**, built at the same time, took the trend from the controller's history of slots and ended a hold on a backlog. Without the changes to the scheduler it had 0.911 / 0.026.
- **Every bad run was a false alarm.** Workers that move count twice or not at all for a moment. That looked like a loss or a swing, and kept the line for 8 to 60 s while the capacity doubled: 0.89 instead of 0.95.
- **A small gain waits 8 s.** Counting new workers made the line follow the churn: `preempt-800` had 0.037 transitions per minute instead of 0.030, and now 0.025 (scale 0.1).
- **A swing's budget** is the highest rate at which its dips queue `swing_backlog`. In `noisy-capacity`, 550 ms gave 0.999 with 0.080 transitions, and 400 ms 0.992 with 0.043; release 0.3.1 has 0.970 and 0.053 (scale 0.1, seeds 3 to 5).
  The cause of that flapping was the samples that were left out while workers moved. With them, 550 ms has 0.977 to 1.007 and at most 0.056 over six seeds at scale 0.2.
- **A slow gain** is followed from intervals of 2 s: `decline` went from 0.980 to 0.987.

Without gain: shorter slices while workers are being lost, and a longer assignment ahead.

## Real servers

| Build and run | Result |
| --- | --- |
| Bounded matching only, full counts, TLS, 10 shared vCPUs | Invalid: the load tool and the servers never got through their start. |
| The same at scale 0.25, one vCPU per server at 77% | Collapsed after the server's loss, with over 25,000 violations. |
| With the changes above, scale 0.25, TLS, six vCPUs on a saturated host, profiled | 0.873 / 0.096, sources up to 4.9 s, and stalls |
| The same at scale 0.06, TLS, two vCPUs for everything | Invalid: out of CPU time from second 97. |
| The same without TLS | 0.902 / 0.042 |
| With the next change | 0.933 / 0.019, sources up to 0.55 s, no violation or stall |
| The final design, scale 0.2, TLS, six vCPUs, seed 21 | 0.945 / 0.007, sources up to 0.84 s, no violation or stall |

Real servers missed 360p30 and 480p30 beside a short queue. The plan reserved supply for the lowest rendition, which is 70% of the work there, so it deferred the others out of their bundles, and they had to decode again.
The reserve now applies only once the lowest rendition's waiting jobs take 30% of the supply. Without any reserve the simulated storm misses less still (0.008 against 0.014), but a mass loss leaves 104 gaps in 160p30 instead of 5, over 60 seeds.

## What remains

The work on lost workers, 1.2 points, and the jobs that lose one slice too late for a retry, 0.4, cannot be recovered. About 2 points are idle slots while the workers return, at servers that do not have the jobs yet.
