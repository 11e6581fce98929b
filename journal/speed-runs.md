# Real runs of the new scheduler

Three real servers with TLS, 3,000 channels, timer workers, 1% of the bytes, 0.1% of the viewers, and data on tmpfs, on a VM of 32 AMD EPYC vCPUs. These are all such runs.
[Overload](essential-first.md), [failover](failover-delay.md) and [separate machines](separate-machines.md) have their own.

## `busy-lenders.yaml`

The last six rows alternated. Release 0.4.0 collapsed in two runs of four, and was slow to recover in the others.

| Commit | Verdict | `capacity_share` | `missed_share` | Transitions | Gaps in 160p30 | 720p60 in seconds 48 to 59; 60 to 99 |
| --- | --- | --- | --- | --- | --- | --- |
| e2371330 | Passed, without the rules for a collapse | 0.679 | 0.145 | 1.99 | 95 | |
| 45c91de1 | Passed | 0.919 | 0.025 | 0.68 | 18 | |
| 512462e1 | Passed | 0.963 | 0.015 | 0.50 | 2 | |
| e2371330 | Stalls | 0.906 | 0.047 | 0.99 | 102 | 79%; 100% |
| 86102dec | Passed | **0.969** | 0.008 | 0.37 | 0 | 100%; 100% |
| e2371330 | Passed | 0.680 | 0.138 | 1.92 | 102 | 47%; 44% |
| 86102dec | Passed | **0.971** | 0.008 | 0.36 | 0 | 100%; 100% |
| e2371330 | Passed | 0.893 | 0.052 | 1.07 | 95 | 75%; 100% |
| 86102dec | Passed | **0.972** | 0.008 | 0.37 | 0 | 100%; 100% |

The viewers' median delay was 14.05 s in all six.

Three more alternating pairs compared the release's code, with 14 vCPUs for the servers. None had a violation or a stall.

| Commit | `capacity_share` | Gaps in 160p30 | Server CPU time per segment, ms | Largest server, MB |
| --- | --- | --- | --- | --- |
| e2371330 | 0.688, 0.632, 0.522 | 98, 99, 111 | 6.37, 6.98, 6.61 | 1,610, 1,606, 1,581 |
| d3acf9cb | **0.973, 0.972, 0.971** | 0, 0, 0 | 5.44, 5.92, 5.61 | 1,742, 1,741, 1,729 |

## Generated seeds

| Seed | Commit | Result |
| --- | --- | --- |
| 13, 18 (tuned on) | 45c91de1 | Passed with 0.868 and 0.952, which showed [false steps of the speed](speed-changes.md#what-failed). |
| 13, 18, 11 (tuned on) | 512462e1 | Passed with 0.998, 0.982 and 0.948; no stall. |
| 301 | 1283c249 | Failed, while the hypervisor withheld CPU time, as did [the runs beside it](cost-per-request.md). |
| 601 to 605 | d19ac685 | **All failed and are invalid:** 1,650 to 91,786 violations, and stalls. The hypervisor withheld 8 to 15 of the 32 vCPUs, and the load tool was up to 8.5 s late. They are not traced beyond that. |

[Later runs](#on-aa0f67af) of those seeds were valid. [The simulator](scenario-search.md) has over half of its untuned seeds below 0.95.

## CPU time per segment

`benchmarks/cost/run.sh BINARY peak 0-11`, alternately, with no violation.

| Commit | ms per segment | Largest server, MB |
| --- | --- | --- |
| e2371330 | 7.35, 6.67, 6.80 | 1,772, 1,744, 1,729 |
| 2dad496d | 6.00, 5.96, 5.99 | 1,836, 1,823, 1,846 |

The ratio of the medians is **0.88**, against a target of 0.7. [What remains](cost-per-request.md) is the number of requests.

## Real encoders

`benchmarks/workers -channels 16 -efforts full -duration 56s` with `sparecast-encoder`, on two hosts of six cores, alternately. The clip is a noisy test pattern, and the cores carry about 14 channels.
The machine was busy with other tests, and its calibration varied by a fifth. Cells are the 720p60 segments that were published, of 112; no run had a violation.

| Keyframes | e2371330 | 86102dec |
| --- | --- | --- |
| Every 2 s | 74, 79, 84 | 54, 82, 70 |
| Every 4 s | 66, 84 | 92, 82 (and one segment missed 360p30 and 480p30) |

The ranges overlap, but the median with 2 s GOPs is 11% lower. A quiet machine did not confirm that. With `-load 1.15 -duration 76s` and 2 s GOPs, alternately, useful work was 79.6, 85.1 and 73.1% of the capacity on e2371330, and 82.1, 107.7 and 84.6% on d445b9bb.
The calibration varied from 11.4 to 14.6 channels, which explains the value above 100%, and would hide a small difference. No run had a violation.
The simulator does not show it. With the same pool and 64 seeds, `capacity_share` went from 0.974 to 0.978, and from 0.976 to 0.971 with `encode_noise=0.1`.

## Upgrade

The upgrade tests from e2371330 passed on 9ea85185. Those from earlier releases were not repeated.

## On aa0f67af

- Seeds 601 to 605 of the generator, on a quiet host: `capacity_share` 0.926, 1.000, 0.970, 0.984 and 1.000, with 5, 0, 1, 0 and 1 gaps in 160p30, and no violation or stall. The fourth run is invalid: a timer of the load tool was 1.4 s late.
- Four scripts of the streams' bugs pass. That of aligned segments has 0.937.
- On 7d6ac62a, with 3,000 channels and survivors at half of their CPU time, three crashes had no violation and 2, 1 and 6 gaps in 160p30. In one, viewers stalled for 2,656 s in all, which is untraced. Two restarts passed.
- On the same commit, the slowest source took 0.89 s at a follower's crash, 0.72 s at the loss of its disk, 0.98 s at its partition and 0.32 s at its restart. For the leader, the loss of its disk took 0.64 s and its partition 1.30 s.
