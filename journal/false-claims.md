# Workers that overstate their speed or slots

Figures are from `sparecast sim --scale 0.1 --set model.lying_share=0.1`, as `capacity_share` / `missed_share`
/ 160p30 gaps. A lying worker claims ten times its slots and a tenth of its encode times.

## The problem

Credit was bounded by twice the delivered throughput, which looked like the whole problem. Once the simulator
could lie, it was the smallest of three:

1. Lying workers looked fastest and always free, so they attracted jobs, retries first, and delivered them late.
2. The estimate of capacity from idle slots believed claimed slots, and restored too much every 25 s.
3. The factor of two.

| Step | `steady` | `preempt-half` | `lease-storm` |
| --- | --- | --- | --- |
| Honest workers | 1.000 / 0 / 0 | 0.976 / 0.0017 / 0 | 0.968 / 0.0035 / 0 |
| Lying workers | 0.965 / 0.0123 / 5 | 0.915 / 0.0302 / 81 | 0.929 / 0.0136 / 28 |
| Distrust for 4 min after two late attempts | 0.991 / 0.0034 / 0 | 0.959 / 0.0217 / 21 | 0.942 / 0.0117 / 14 |
| Count idle workers, not idle slots | same | 0.954 / 0.0096 / 18 | same |
| Bound the transfer time in the prediction | 0.993 / 0.0027 / 0 | 0.959 / 0.0078 / 9 | 0.935 / 0.0101 / 5 |
| One late encode suffices; distrust backs off from 2 s | 0.999 / 0.0004 / 0 | 0.972 / 0.0028 / 0 | 0.958 / 0.0056 / 0 |

- An encode time that is reported too short is learned as a slow link, after which every prediction is right
  on average and wrong for each job. Hence the bound on the transfer time.
- A long penalty for one late attempt worked nearly as well, but one stall of a server would then take the slots of honest
  large workers for minutes. With backoff, the honest scenarios changed by at most 0.003 at this scale.
- Cutting slots to the proven throughput divided by the claimed speed was worse (0.940 in `lease-storm`): it took real slots too.

The factor of two exists because an idle slot cannot prove itself. But a job that had to wait shows that its worker
was offered all that it claimed. Throughput over such jobs now caps the credit, at 1.05 times. In a unit test, a worker
that claims 200 slots stays under 1.1. This costs honest `few-accelerators` 0.7 points.

At scale 0.5, `busy-hosts` fell from 0.960 to 0.938 with these and the changes in `shedding.md`, partly because a slowed
worker's aborted attempt counts as a contradiction. Exempting attempts that report progress gave 0.948, but lying workers
then caused 5 gaps in 160p30 in `preempt-half`. We kept the rule.

## The bound on the transfer time

After unrelated changes, `TestFalseClaimsDoNotDistortShedding` failed with a `missed_share` of 0.0055 against its limit of 0.005.
The table has that test's run (`preempt-half` at scale 0.04) with seeds 1 to 20. Honest workers miss about 0.0018.

| Option | Mean | Worst | Seeds at 0.005 or more |
| --- | --- | --- | --- |
| Transfer time bounded at 500 ms | 0.0048 | 0.0074 | 11 |
| **At 250 ms** | 0.0043 | 0.0065 | 5 |
| Unexplained delay of 750 ms instead of 1 s | 0.0043 | 0.0098 | 4 |
| Both | 0.0042 | 0.0062 | 4 |
| A delay of three times the reported encode time is a contradiction | 0.0044 | 0.0061 | 7 |

The gains are no larger than the noise between seeds. The bound of 250 ms was chosen because it left the capacity share,
missed share and 160p30 gaps of all 28 scenarios with honest workers unchanged (scale 0.1; 1 for the small ones). It was not measured on real servers.
The test then passed with little margin. The next section removed the cause.

## Claims before the first delivery

With the simulator's commit interval corrected, the test failed again. We logged every attempt of every missed job. Capacity was
hardly involved: the shed count was within 1% of the honest one. Nearly all the extra misses were on *new connections* of lying workers.

1. The first encode report set the speed, before any delivery. The worker was then the fastest, so it got the retries, and held up to 24 jobs.
2. Its slots grew with each small result.
3. Rebalancing moves the workers that will drain first. By their claims those were the liars, and each move erased their record.

Three paths did lead into the budget: the reserve used claimed slots, the typical speed (and so the unproven capacity) used claimed
speeds, and the speed tiers' top speed decided which jobs were abandoned. All three now use values that deliveries bound.

`preempt-half` at scale 0.04, seeds 1 to 20; `missed_share` as mean and worst. Honest workers have 0.0018 and 0.0021.

| Step | Both claims false | Only the slots false | 160p30 gaps (both) |
| --- | --- | --- | --- |
| Before | 0.0047, 0.0070 | not measured | 25 |
| Speed bounded by the fastest delivery or the typical speed; slots grow only if deliveries confirm it | 0.0024, 0.0037 | 0.0037, 0.0049 | 2 |
| The same with one initial slot instead of four | 0.0018, 0.0023 | 0.0033, 0.0046 | 0 |
| Four slots; contradicted workers move last; the reserve counts usable slots (**chosen**) | 0.0021, 0.0025 | 0.0031, 0.0043 | 0 |

What each bound costs honest workers (scale 0.1, seeds 1 to 5, mean `capacity_share`):

- One initial slot cost `lease-storm` 0.4 points and `ci-runners` 0.8, so it stays four.
- A bound at the typical speed itself cost `distant-workers` 1.0 point, and 1.5 times that speed nothing.
- Requiring the recent deliveries to confirm the speed within 25% before a slot is added took 16 workers of 32 slots, 150 ms away,
  from 0.80 to 0.66. Requiring the bound gave 0.72, and twice the bound 0.79. Such workers still need about 30 s to earn their slots.
- Cutting a contradicted worker's slots to its peak throughput over its proven speed gained nothing against false slots (0.0029 either way).

## What remains

With half of the workers lying, the same runs have 0.951 / 0.0062; it was 0.71 / 0.08 at scale 0.1. A worker that lies only about its
slots makes a few jobs of each connection late, and one that reconnects starts afresh. The ratios between renditions' costs are still learned
from reports, each with a bounded step; a worker that misreports only one rendition was not simulated.
