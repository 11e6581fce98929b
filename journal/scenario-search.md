# Searching generated scenarios

## The problem

The standard scenarios have one kind of source and long events. The simulator gave them 0.95 to 0.99, while five other workloads had 0.62 to 0.98 on real
servers, and `bench` called a collapsed run passed. `benchmarks/search` draws scenarios of 3,000 channels and at least 5,000 slots from a seed. A seed takes
about 25 s of CPU time at full counts and 3 s at `--scale 0.2`; seeds 1 to 8 differed by up to 0.041 between the two. Any change of the code moves one seed's
`capacity_share` by up to 0.01, and the mean of 60 by about 0.001.

## Rules for a collapse

`no_recovery` and `lasting_misses` (`report/collapse.go`) need the scenario's capacity, so they belong to the report and not to the checker.
With them, the scheduler of release 0.4.0 fails `busy-lenders` four times: 720p60, 480p30 and 360p30 do not recover, and 360p30 keeps missing.
No file of `scenarios/` fails at `--scale 0.2` with seed 31 (`peak-endurance` was not run).

## Changes to the controller

Means of `capacity_share` at `--scale 0.2`. Each row compares the code just before and after it, so the rows do not add up.

| Change | Cause that a trace showed | Seeds | Gain |
| --- | --- | --- | --- |
| Only a dip or peak under 9 s is a swing, and a loss is a trend only while capacity falls | Gains waited 20 s after every loss. A gain 20 s before a loss made it a swing. Leases that expired over 2 s looked like a storm. | 32 | 0.902 to 0.910 |
| Misses under 2% neither lower nor freeze the correction, which recovers once misses end | Churn always misses something in a large pool, so a correction of 0.93 stayed for 20 s and more. | 60 | 0.916 to 0.918 |
| Workers move for the demand that a returned server will have | It had 2 to 10 times the work that it could do, for 6 s. | 19, most of which lose a server | 0.908 to 0.914, with the limit for bursts (below) in both |
| That server gets its first worker at once, and the forecast covers 6 s | The other moves waited 5 s for that worker. | 24 that lose a server | 0.917 to 0.918, within the noise; seed 145 misses 1.0% instead of 1.8% |
| The first three, and the plan for bursts, on top of [cheap matching](cheap-matching.md) | | 60 | 0.915 to 0.927 |

Seeds that nothing was tuned on, including the other changes to the scheduler:

| Seeds | Code | Worst | Median | Mean | Below 0.95 | `missed_share` | Transitions | Runs with a violation |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 401 to 440, scale 0.2 | before cheap matching | 0.749 | 0.916 | 0.902 | 28 | 0.022 | 0.55 | 2 |
| 401 to 440, scale 0.2 | 1283c249 | 0.782 | 0.936 | 0.925 | 24 | 0.015 | 0.44 | 0 |
| 101 to 148, full counts | 44ca1da0 | 0.769 | 0.961 | 0.935 | 23 | 0.018 | 0.53 | 3 |
| 201 to 300, full counts | 512462e1 | 0.703 | 0.941 | 0.932 | 59 | 0.015 | 0.49 | 5 |

83 of the last 100 have gaps in 160p30, up to 7% of it. The simulator has no viewers, so it does not show whether they stall.

## What stands in the way of 0.95 on every seed

The loss of 32 seeds at a mean of 0.908, from the servers' reports: 4.0 points are slices and threads (`Load.Efficiency`), 2.3 are idle slots, and 3.0 remain for lost and missed attempts.

- **Sources with 4 s GOPs.** One slot needs about 7 s for a ladder, so a segment takes threads or is cut between keyframes. Seed 25 has 0.89 in every second before
  its event, with no miss and under 1% of the slots idle. Such waste is 11 to 16 points in the five seeds that have most of it. No cut line can recover it.
  At a load of 0.85 it leaves no spare capacity, and `no_recovery` then fails a run that has never had all renditions (seed 102).
- **A loss cannot be foreseen.** The share counts a segment in the second of its save, so those saved just before a loss are measured against the earlier capacity,
  and those just before a return were admitted without it.
- **The holds are no longer the limit.** `restore_hold=0s` gains 0.2 points on 60 seeds, for 7% more transitions. On the 12 worst seeds, `utilization=0.96` costs 0.6 points and avoids a fifth of the misses.
- **Moves of large workers.** One with 16 slots idles while it drains, and starts again with four. Seed 145 still misses for 7 s when a server returns.
- [Losses every few seconds](bugs/repeated-losses-miss-instead-of-shedding.md).

## What failed

- **Shedding for bursts.** A limit that fell with the abandoned work while the queue emptied in every period took the aligned test from 0.77 to 0.70, and cost
  aligned seeds up to 9 points. The misses went on at 70% of the capacity, because [their cause](bugs/aligned-segments-miss-instead-of-shedding.md) was the plan.
- **`plan_share=0.95` for all** fixed that test too, but raised the transitions of `lease-storm`, `busy-hosts` and `uneven-pool` by a quarter to a third.
- **Draining by the backlog's growth over 4 s** avoided a seventh of the misses and gained no capacity. `small-pool` fell from 0.970 to 0.929, and `noisy-capacity` flapped.
- **Postponing moves for 1 s after a change of capacity** gained 0.2 points in `busy-lenders` at a fifth of the counts, and nothing at full counts.
- **`target_backlog=200ms`** helps `storm` by 0.4 points and costs other standard scenarios as much; 100 ms gains the worst seeds one point.
- **No effect on the mean of 32 seeds:** `target_backlog=150ms`, moving workers only beyond 2.5% of imbalance, and an overcommit of 1.05. `utilization=0.97` cost 0.8 points.
