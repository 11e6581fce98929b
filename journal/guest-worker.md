# A worker that yields to its host

## Problem

Owners lend machines only if their own work does not slow down; the target is under 5%. A worker at normal
priority (now `--dedicated`) slowed four `xz` processes on its four CPUs by 40, 63 and 52%. A worker that yields
must still send a heartbeat every 250 ms, or its leases expire after 1 s.

All figures are from a 32 vCPU AMD EPYC VM with much other load. `TestHostSlowdown` is the method.

## Idle priority for the synthetic encoder

A small program slept 250 ms and allocated 3 MiB in a loop, on two CPUs shared with four busy processes, for 15 s:

| Option | Longest interval, three runs |
| --- | --- |
| Two `SCHED_IDLE` threads compute in the same process | 6.1, 6.0, 4.0 s |
| No idle thread in the process | 0.27, 0.26, 0.27 s |

The garbage collector must stop every running thread, and an idle thread on a busy CPU rarely gets to run and
stop. So the computation moved to a child process, where FFmpeg already was. The child is persistent, because the
smallest job takes only about 10 ms.

FFmpeg's installation check also ran at idle priority. An idle task gets about 0.3% of a busy CPU, so the check could
reach its 30 s timeout and end the worker. It now runs at normal priority.

## Giving slots back

Idle priority is relative to a cgroup or an autogroup, and an idle task consumes a shared quota like any other.
Slots that cannot run would also still count as capacity. So the worker computes the cores that others leave
unused, from the idle time of its CPUs, its quota's usage and its own CPU time.

| Option | Worker's cores during the job, of 4 |
| --- | --- |
| Normal priority | 1.46, 0.98, 0.83 |
| Idle priority alone, same session | 0.14, 0.13, 0.25 (an earlier workload) |
| Idle priority alone, job in another session | 0.12, 0.20, 0.02; with the earlier workload 0.11, 0.15, 0.37 |
| Idle priority and giving slots back | 0.01 to 0.03 in twelve runs; up to 0.10 with the earlier workload |

Rejected by reasoning, without a run:

- The load average reacts in a minute, and ignores affinity and quotas.
- The `nice` column of `/proc/stat` as the worker's own time: batch hosts run their jobs under `nice`.
- Idle time plus own time, without headroom. Where idle priority has no effect, four host threads and one slot share
  four cores at 0.8 each, so the slot looks justified for ever. The headroom costs up to one unused core.

Slots go down on a 1 s average, and up on the minimum of 10 s. In the unit test, noise around a threshold and bursts every 8 s
each cause at most two changes in ten minutes. The cost is that a host with a burst every few seconds lends
only what is free during the bursts.

## What failed

The job's wall time was useless on this machine: beside a default worker it differed by -24 to +15% from the run
before, in pairs where the worker used about 0.01 cores. The other load also made the worker yield before the job
began, so the transition from four busy slots is not measured. The earlier workload (five channels with the full ladder)
did not saturate the worker, because the cluster shed most of it; the test now uses one rendition, which is never shed.

Repeated on an idle 8-core VM, the worker was full before the job in seven of nine runs, and the job took 129.8 s alone and 130.0 s beside it in total.
Wall time still moved by -11 to +18% per pair, with the worker at under 0.1 cores, so that noise comes from the VM's host.

## Later series

Each has nine pairs with a default worker, on four CPUs of a 32 vCPU VM that was busy except for the last. The third was added because the second was so noisy; together they give +4.9%.

| Commit | Change of the job's total time | Single pairs | Worker's cores during a job of four processes |
| --- | --- | --- | --- |
| 49dc79e | -1.5% | -14 to +10% | 0.02 to 0.08 |
| 473f83e | +0.5% | -26 to +36% | 0.01 to 0.14 |
| 473f83e, again | +9.2% | -18 to +28% | 0.02 to 0.08 |
| 539b452, idle machine | +0.2% (mean of the pairs) | -15 to +26% | 0.02 to 0.11 |

The worker's CPU time cannot explain the third row: in its three pairs of +17 to +28% in another group, it used 1 to 2% of the CPUs. The job alone took from 10.4 to 16.7 s.
The cause was not found. A physical machine that runs nothing else would settle it.

## Returning only what the host needs

On hosts that ran only a network tunnel, the worker changed its slots 6 to 12 times in 4 minutes. There were three causes:

- A child that exited between the reads of the worker's and its children's CPU time was missing from one sample, which looked like many busy cores. The read now repeats.
- The headroom doubled any load above 0.25 cores, and stolen time counted as load.
- A burst of 1 s cost a slot for 10 s, although running encodes outlast it anyway.

The headroom existed because usage hides the demand of a host that the encoders slow down. `procs_running`, less the worker's own runnable threads, shows that demand
directly, so a host with a steady load no longer loses a core. Per-CPU waiting times (`/proc/schedstat`) would be exact, but our kernels lack them. Deriving from the cgroups
whether idle priority is effective was written and dropped: with autogroups, Debian's default, the answer is nearly always no.

The earlier measurement of the slowdown had an error of 4 points. `bench-workers -own-work` times a job of under a second in pairs, with the encoders suspended in one of them.

| The host's job, beside FFmpeg on 8 vCPUs | Worker | Change of its time |
| --- | --- | --- |
| Bursts | In its own autogroup at the default weight | +47% ± 2 |
| Bursts on all cores, 84 pairs of 0.32 s | Lowers its session's weight (b4dbf38) | +9.4% ± 1.6 |
| Bursts on half of the cores, 86 pairs | The same | +1.1% ± 1.6 |
| Four processes, sustained; two runs | Before that change | +2.2% ± 0.7, +1.2% ± 1.1 |

`SCHED_IDLE` counts only within an autogroup, so a worker that leads its session now lowers that group's weight. Bursts on all cores still miss the target of 5%; [the cause is load balancing](bugs/bursts-wait-beside-idle-encoders.md).

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

### Bursts on all cores

A small C program started eight `xz` processes beside eight FFmpeg processes on an 8 vCPU VM (Linux 7.3), alternating the variants 24 to 69 times. The job alone took 0.2 to 0.3 s.

| The encoders | Change of the job's time, per VM |
| --- | --- |
| `SCHED_IDLE` in a session of the lowest weight | +8, +11, +12, +17, +22% |
| The same, each pinned to a CPU; only seven of them | +7, +10%; +6, +9% |
| In a cgroup with `cpu.idle` | +8% |
| With a time slice of 0.1, 10 and 100 ms | +11, +11, +8% |
| `SCHED_BATCH` at nice 19 instead | +43 to +82% |
| Stopped while others have eight runnable threads, polled every 2, 5 and 10 ms | +2, 0%; +2, +3%; +2, +3% |

The job's CPU time grew by only 1 to 3%, so it waited: about 30 ms per burst. Our reading is that a CPU which runs an idle task does not pull work as a really idle one does.
No scheduling attribute helps, so the worker polls `/proc/loadavg` every 10 ms and sends SIGSTOP. It does so only when the encoders would get no time anyway, so no capacity is lost.
The count is machine-wide, so a worker with an affinity or a quota does not use it.

### A session without `setsid`

The worker cannot leave its session: Ctrl-C and a supervisor's signal to its process group would miss it. Executing itself again in a new session would make SIGSTOP pause the wrong process.
A session per FFmpeg would add up their weights, and unprivileged processes may lower only ten sessions a second.
So one auxiliary process leads a session and starts the encoders with `CLONE_PARENT`: they inherit its session, and remain the worker's children. Heartbeats keep their normal weight.

### Threads that only look runnable

Beside four busy loops on 8 vCPUs, workers lent three slots instead of four, for good. The count of runnable threads was too high, probably from sleeping threads that the kernel dequeues late.
That count matters only where idle priority does not reach the whole machine. With that process's session it does in the root cgroup, and under the shipped systemd slice, so the worker now checks for those.

On its final build, with the VMs' machines busy, bursts on all cores took +4.2, +2.5 and +0.2% (± 2), and +0.7% ± 1.0 on quieter ones. Bursts on half of the cores, which suspend nothing,
took +22, +8 and +15% (± 1 to 3), against +1.1% on b4dbf38. Whether the machines or the code cause that was not separated. A lower threshold for the suspension is the next thing to try; it would cost capacity.
