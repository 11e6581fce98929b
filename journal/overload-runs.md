# Overload runs at full counts

Release 0.3.1 (5d09251) and the new code ran alternately, each with its own load tool, on otherwise idle VMs (32 vCPU AMD EPYC). Three servers had default settings, and timers were the encoders.

```sh
taskset -c TOOL_CPUS bin/sparecast bench SCENARIO --tls --payload-scale 0.01 --seed SEED --server-cpus SERVER_CPUS --data-dir /dev/shm --report report.json
```

`server-faults` was shortened to 170 s, with its five faults 30 s apart from second 30, and 15 s long (the restart 5 s). Seeds from 51 had `--viewer-sample 0.001`.
"Contended" adds one process per server CPU that takes 25 ms of every 100 ms. The CPUs are the servers' + the load tool's. `preempt-800` and `low-latency` were not run.

## Valid runs

Each ran alone, with no violation or stall.

| Scenario, seed, CPUs | Commit | `capacity_share` | `missed_share` | `inversion_share` | Transitions per minute | Slowest source, ms | Longest append interval, ms | CPU per segment, ms | Memory, MB | 160p30 gaps without an owner's failure |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `storm`, 42, 18 + 14 | 5d09251 | 0.9006 | 0.0549 | 0.0002 | 1.07 | 645 | 7,289 | 6.26 | 2,030 | 3 |
| | c804d2e | 0.9508 | 0.0038 | 0.0001 | 0.98 | 585 | 7,400 | 5.55 | 2,010 | 10 |
| `storm`, 43, 18 + 14 | 5d09251 | 0.8923 | 0.0486 | 0.0001 | 0.94 | 616 | 7,139 | 6.21 | 2,009 | 3 |
| | c804d2e | 0.9498 | 0.0056 | 0.0001 | 0.96 | 774 | 7,310 | 5.81 | 1,981 | 9 |
| `storm` contended, 61, 12 + 17 | 5d09251 | 0.8953 | 0.0565 | 0.000072 | 1.03 | 1,524 | 7,106 | 6.28 | 1,973 | 15 |
| | 7f51f34 | 0.9499 | 0.0074 | 0.000246 | 0.98 | 973 | 7,029 | 5.16 | 1,994 | 6 |
| `uneven-pool`, 52, 15 + 17 | 5d09251 | 0.8982 | 0.0111 | 0.000022 | 0.39 | 297 | 5,912 | 6.25 | 1,834 | 7 |
| | c804d2e | 0.9468 | 0.0049 | 0.000033 | 0.30 | 239 | 5,907 | 5.70 | 1,680 | 8 |
| `server-faults`, 53, 15 + 17 | 5d09251 | 0.9988 | 0.0001 | 0 | 0.013 | 1,740 | 6,136 | 8.74 | 2,728 | 0 |
| | c804d2e | 0.9855 | 0.0050 | 0.000056 | 0.175 | 4,046 | 7,501 | 8.50 | 3,061 | 3 |

**`server-faults` became worse.** Sources took 4.0 s at the wipe and 2.5 s at the partition, against under 1.2 s and 1.7 s. The cause was not traced.

Three shorter pairs on 7bf5519 had no violation or stall: 85 s, 15 + 17 CPUs, a wipe at 25 s and a partition at 60 s. In two of the new runs, a returning server was called slow and lowered its weight.

| Seed | Slowest source, ms: 5d09251 | 7bf5519 |
| --- | --- | --- |
| 70 | 1,797 | 1,970 |
| 71 | 1,536 | 2,153 |
| 72 | 2,382 | 2,685 |

`missed_share` was at most 0.0002 against 0.0007, and memory 2.4 to 2.5 against 2.5 to 2.9 GB.

## Failed runs

All had stalls. All but 5d09251's `uneven-pool` with seed 51 were also invalid, because the load tool fell behind. None was traced.
Seed 41 ran two scenarios side by side on 10 + 6 CPUs each, and was late from its first seconds. With seed 51, two scenarios shared 15 + 17 CPUs and started 16 s apart.

| Scenario, seed | Commit | Violations | `capacity_share` | `missed_share` | Slowest source, s |
| --- | --- | --- | --- | --- | --- |
| `storm`, 41 | 5d09251 | 7,384 | 0.42 | 0.194 | 15.9 |
| | c804d2e | 9,902 | 0.62 | 0.084 | 14.7 |
| `uneven-pool`, 41 | 5d09251 | 1,546 | 0.68 | 0.020 | 9.8 |
| | c804d2e | 5,353 | 0.81 | 0.031 | 15.3 |
| `server-faults`, 51 | 5d09251 | 7,899 | 0.46 | 0.248 | 10.3 |
| | c804d2e | 59,417 | 0.43 | 0.223 | 26.1 |
| `uneven-pool`, 51 | 5d09251 | 447 | 0.79 | 0.028 | 4.5 |
| | c804d2e | 24,123 | 0.53 | 0.185 | 11.5 |
| `server-faults`, 62, alone | 7f51f34 | 43,107 | 0.89 | 0.053 | 27.2 |

- **c804d2e's `uneven-pool` with seed 51 had 12 `object_wrong`.** Their evidence was not kept. The other violations of seeds 41 and 51 were late entries, appends, results and sources.
- With seed 62, violations began at the restart in second 150, and include 136 `object_unread` and 22 `source_unread`. The vCPUs waited 686 s for the host, against 2 to 10 s in the valid runs. Earlier, sources took 4.7 s at the wipe and 3.3 s at the partition.
