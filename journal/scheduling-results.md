# Scheduling results before bundles

The manual's figures at commit 90693ca, with whole jobs and a deadline of 7.2 s. [The manual](../docs/scheduling.md#results) has today's.
Against them, misses fell everywhere except in `decline` (0.0073 to 0.0099), where the shorter deadline leaves less time to drain the queue.
`capacity_share` is 0.5 points lower in `preempt-800`, up to 0.3 lower in the other losses, and 1.1 lower in the worst seed of `noisy-capacity`.

## Figures

Simulated with three servers at full counts (3,000 channels, 5,000 slots); each cell is the worst of seeds 1 to 3.
No run has a violation. Only `decline`, where for a time no worker is left, has 160p30 gaps.

```sh
sparecast sim scenarios/preempt-half.yaml --seed 2 --report report.json --html report.html
```

| Scenario | `capacity_share` | `missed_share` | `inversion_share` | `transitions_per_minute` | `append_interval_ms_max` |
| --- | --- | --- | --- | --- | --- |
| `steady` | 0.9999 | 0.00002 | 0.00000 | 0.001 | 7,619 |
| `preempt-800` | 0.9912 | 0.00027 | 0.00000 | 0.026 | 7,639 |
| `preempt-half` | 0.9827 | 0.00065 | 0.00000 | 0.119 | 7,644 |
| `preempt-most` | 0.9527 | 0.01244 | 0.00003 | 0.318 | 7,661 |
| `lease-storm` | 0.9768 | 0.00327 | 0.00000 | 0.155 | 7,661 |
| `noisy-capacity` | 0.9726 | 0.00144 | 0.00000 | 0.093 | 7,644 |
| `decline` | 0.9783 | 0.00727 | 0.00000 | 0.389 | 7,669 |
| `zombies` | 0.9997 | 0.00009 | 0.00000 | 0.003 | 7,634 |

Other kinds of load, with seed 1. `flash-crowd`, `short-lived-workers`, `brief-pauses`, `zone-outages`, `mass-reconnect` and `staircase` were used only to check the defaults. In `upload-bursts`,
most misses are in the bursting channels. A share can exceed 1, because a segment counts in full when it is saved.

| Scenario | `capacity_share` | `missed_share` | `inversion_share` | `transitions_per_minute` | `append_interval_ms_max` |
| --- | --- | --- | --- | --- | --- |
| `aligned-phases` | 0.9791 | 0.00153 | 0.00002 | 0.113 | 7,626 |
| `distant-workers` | 0.9253 | 0.00017 | 0.00000 | 0.135 | 7,627 |
| `busy-hosts` | 0.9425 | 0.00807 | 0.00039 | 0.249 | 7,645 |
| `flash-crowd` | 1.0015 | 0.00003 | 0.00002 | 0.055 | 7,624 |
| `ci-runners` | 0.9741 | 0.00000 | 0.00000 | 0.076 | 7,190 |
| `upload-bursts` | 0.9905 | 0.00789 | 0.00000 | 0.171 | 7,622 |
| `failover-in-shortfall` | 0.9679 | 0.00042 | 0.00000 | 0.130 | 7,662 |
| `zone-outages` | 0.9840 | 0.00007 | 0.00000 | 0.078 | 7,598 |
| `short-lived-workers` | 0.9993 | 0.00026 | 0.00000 | 0.008 | 7,634 |
| `brief-pauses` | 0.9990 | 0.00038 | 0.00000 | 0.012 | 7,627 |
| `few-accelerators` | 0.9948 | 0.00007 | 0.00000 | 0.115 | 7,655 |
| `mass-reconnect` | 1.0009 | 0.00009 | 0.00000 | 0.156 | 7,606 |
| `staircase` | 0.9718 | 0.00057 | 0.00001 | 0.286 | 7,645 |
| `few-machines` | 0.9255 | 0.00130 | 0.00000 | 0.084 | 7,609 |
| `small-pool` | 0.8988 | 0.00487 | 0.00000 | 0.329 | 7,622 |

The last two have 4 workers. With 60 channels and 100 slots (`--scale 0.02`), `noisy-capacity` has 0.93 and `preempt-half` 0.96.
In `short-jobs`, three workers serve 100 channels; with `--set model.encode_noise=0.7` it has 0.87 and 0.12 transitions per minute (means of seeds 1 to 5).

### Real servers

`sparecast bench SCENARIO --payload-scale 0.005 --viewer-sample 0.001 --set limits.utilization=0` runs the full counts, with timers as encoders.
With release 0.2.1 on 20 vCPUs of one AMD EPYC VM, with 1 to 6% of steal, seed 1 had no violation. Only `decline`, where for a time no worker is left, had stalls or 160p30 gaps.

| Scenario | `capacity_share` | `missed_share` | Transitions/min | Append interval, ms |
| --- | --- | --- | --- | --- |
| `steady` | 0.9999 | 0.00002 | 0.000 | 7,609 |
| `preempt-800` | 0.9894 | 0.00030 | 0.041 | 7,733 |
| `preempt-half` | 0.9727 | 0.00181 | 0.132 | 7,651 |
| `preempt-most` | 0.9531 | 0.01229 | 0.320 | 7,629 |
| `lease-storm` | 0.9714 | 0.00366 | 0.160 | 7,684 |
| `noisy-capacity` | 0.9722 | 0.00234 | 0.127 | 7,666 |
| `decline` | 0.9745 | 0.00666 | 0.389 | 7,677 |

Release 0.2.3 reached 0.9743 in `preempt-half`, and 0.9534 and 0.9519 in `preempt-most`, without a violation. The first of those two runs had 9.9 s of stalls, for an unknown reason.

In `late-sources`, sources are up to 3.3 s late while machines are lost. With `--payload-scale 0.01 --viewer-sample 1` on one machine, seeds 1 to 6 had no stall.

`repeated-restarts` restarts a server 30 times, with 12 workers. With `--payload-scale 0.002 --viewer-sample 0`, and likewise with 3, 6, 10 and 30 workers,
160p30 had no gap, and no server had waiting jobs without a worker for more than about 0.5 s. With crashes instead, that was 1 s. These single runs shared 8 vCPUs.

### Separate machines

These figures are from **release 0.1.0**, with three server VMs and two load VMs of 8 vCPUs each, and have not been measured again. Each cell is the worst of the listed seeds.

| Scenario | Seeds | `capacity_share` | `missed_share` | from 12 s after the loss | Transitions/min | Append interval, ms | Points above `sim` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `steady` | 1,2,3 | 0.9998 | 0.00004 | - | 0.001 | 7,635 | -0.0 |
| `preempt-800` | 1,2,3 | 0.9875 | 0.00030 | 0.00019 | 0.038 | 7,811 | -0.5 |
| `preempt-half` | 1,2,3 | 0.9733 | 0.00203 | 0.00004 | 0.143 | 7,686 | -1.0 |
| `preempt-most` | 1,2,3 | 0.9526 | 0.01202 | 0.00002 | 0.323 | 7,624 | -0.0 |
| `lease-storm` | 1,2,3 | 0.9690 | 0.00418 | 0.00002 | 0.159 | 7,631 | -0.7 |
| `noisy-capacity` | 1,2,3 | 0.9706 | 0.00273 | - | 0.144 | 7,652 | -0.6 |
| `decline` | 1,2,3 | 0.9736 | 0.00717 | - | 0.390 | 7,724 | -0.5 |
| `zombies` | 1,2,3 | 0.9996 | 0.00011 | 0.00006 | 0.003 | 7,669 | -0.0 |

These runs had no violation, and `inversion_share` was at most 0.00001. Only `decline` had 160p30 gaps or stalls. In `steady`, nothing was shed and 720p60's
`publish_ms_p99` was 4,508. Seeds 2 and 3 of `zombies` are second attempts. The first ones had 57 and 193 late listings, 160p30 gaps and up to 9.1 s between appends,
on a load machine that lost 21% of its CPU time to its host; no other machine lost more than 8%.

Other single runs gave 0.967 in `ci-runners`, 0.974 in `upload-bursts`, 0.935 in `busy-hosts` and 0.896 in `distant-workers`.

Servers need spare CPU: on saturated ones `preempt-800` had 0.88. `failover-in-shortfall`, with the controller killed and
its successor paused, had 0.89 against 0.97 in `sim`, two 160p30 gaps, and up to 9.4 s between appends.

With real worker processes that burn CPU at idle priority, on four 4 vCPU machines of which one also ran two busy loops
and three were lost in turn, 16 channels got 0.81 of the machines' benchmarked capacity. `missed_share` was 0.0017,
and only 720p60 was shed or missed. So small a pool loses its reserve of 9%, and up to one channel's 720p60 to rounding.

### Baselines

`--policy` replaces the scheduler with a conventional queue. Each baseline has one queue for all workers,
drops closed jobs and cancels their attempts.

- `fifo`: arrival order, with a 30 s visibility timeout.
- `edf`: earliest deadline first, with 1 s leases.
- `priority`: lowest rendition first, with 1 s leases. It sheds in proportion to the backlog, in the same channel order.

Cells are `capacity_share` / `missed_share` / `transitions_per_minute`, at `--scale 0.2` with seed 1.

| Scenario | `sparecast` | `priority` | `edf` | `fifo` |
| --- | --- | --- | --- | --- |
| `steady` | 1.000 / 0.0000 / 0.00 | 0.998 / 0.0008 / 0.02 | 0.997 / 0.0009 / 0.03 | 0.994 / 0.0028 / 0.09 |
| `preempt-800` | 0.988 / 0.0003 / 0.02 | 0.971 / 0.0043 / 0.24 | 0.809 / 0.076 / 1.14 | 0.830 / 0.071 / 1.07 |
| `preempt-half` | 0.979 / 0.0006 / 0.12 | 0.967 / 0.0032 / 0.41 | 0.739 / 0.142 / 0.21 | 0.758 / 0.139 / 0.33 |
| `preempt-most` | 0.950 / 0.0114 / 0.33 | 0.953 / 0.0114 / 0.92 | 0.850 / 0.537 / 0.78 | 0.851 / 0.539 / 0.80 |
| `lease-storm` | 0.970 / 0.0037 / 0.16 | 0.948 / 0.0073 / 0.60 | 0.769 / 0.219 / 1.21 | 0.777 / 0.226 / 1.57 |
| `noisy-capacity` | 0.960 / 0.0021 / 0.14 | 0.911 / 0.0150 / 1.26 | 0.834 / 0.076 / 1.49 | 0.992 / 0.033 / 0.93 |
| `decline` | 0.973 / 0.0071 / 0.40 | 0.966 / 0.0110 / 0.48 | 0.735 / 0.322 / 0.70 | 0.752 / 0.319 / 0.76 |
| `zombies` | 1.000 / 0.0001 / 0.00 | 0.994 / 0.0014 / 0.06 | 0.996 / 0.0013 / 0.04 | 0.991 / 0.0040 / 0.12 |

`priority` comes within a few points in pixels, but flaps, and except in `preempt-most` misses more deadlines; in `preempt-most`
and `decline` it also breaks the shed order across channels. `fifo` publishes the most pixels in
`noisy-capacity`, with 16 times the misses, in every rendition.
