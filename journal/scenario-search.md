# Searching generated scenarios

## The problem

The standard scenarios have one kind of source and long events. The simulator gave them 0.95 to 0.99, while five other workloads had 0.62 to 0.98 on real
servers, and `bench` called a collapsed run passed. `benchmarks/search` draws scenarios of 3,000 channels and at least 5,000 slots from a seed. A seed takes
about 25 s of CPU time at full counts and 3 s at `--scale 0.2`; seeds 1 to 8 differed by at most 0.04 between the two. Any change of the code moves one seed's
`capacity_share` by up to 0.01, and the mean of 60 by about 0.001.

## Rules for a collapse

`no_recovery` and `lasting_misses` (`report/collapse.go`) need the scenario's capacity, so they belong to the report and not to the checker.
With them, the scheduler of release 0.4.0 fails `busy-lenders` four times: 720p60, 480p30 and 360p30 do not recover, and 360p30 keeps missing.
No file of `scenarios/` fails at `--scale 0.2` with seed 31 (`peak-endurance` was not run).

## What failed

- **Shedding for bursts.** A limit that fell with the abandoned work while the queue emptied in every period took the aligned test from 0.77 to 0.70, and cost
  aligned seeds up to 9 points. The misses went on at 70% of the capacity, because [their cause](bugs/aligned-segments-miss-instead-of-shedding.md) was the plan.
- **`plan_share=0.95` for all** fixed that test too, but raised the transitions of `lease-storm`, `busy-hosts` and `uneven-pool` by a quarter to a third.
- **Draining by the backlog's growth over 4 s** avoided a seventh of the misses and gained no capacity. `small-pool` fell from 0.970 to 0.929, and `noisy-capacity` flapped.
- **No effect on the mean of 32 seeds:** `target_backlog=150ms`, moving workers only beyond 2.5% of imbalance, and an overcommit of 1.05. `utilization=0.97` cost 0.8 points.
