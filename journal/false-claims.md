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
The test's limit and seed are unchanged, but it has little margin, and can fail again after any change to the scheduler.

## What remains

Each lying connection makes a few jobs late before it is distrusted. With half of the workers lying, `preempt-half`
has 0.71 / 0.08. A worker that reconnects starts afresh.
