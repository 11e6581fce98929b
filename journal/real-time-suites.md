# The real-time suites on a noisy machine

## Problem

After `make test`, `.ci/run` runs five stages with real processes in real time: the smoke run, the short fault set, a part of
the players' tests, the dashboard's tests and the installation. They must not fail because the VM is briefly slow, and no limit of the product may be relaxed.

## Method

Everything ran on 6 cores of a 32-core VM whose disk was shared with builds and other tests. A script sent `SIGSTOP` to the whole
process tree, or to one random process, for 0.1 s to at most 0.6-1.0 s, on average every 2 to 10 s. Two probes ran beside the tests: the
CPUs' steal time, and one `fdatasync` of 64 bytes every 0.25 s.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| The disk | While builds were written back, `fdatasync` took up to 2.8 s, for 10 to 15 s at a time. All servers of a local cluster share that disk, so it is not one failure. Six of six runs of `TestFailuresOfAServerWithAllRoles` failed in such periods, with sources up to 15 s late. | `.ci/run` sets `TMPDIR=/dev/shm`, and runs the store's tests on the real filesystem too. The players' clusters keep their data in `TMPDIR`. |
| The load tool's rule about its own timers | It alone failed two of three smoke runs, and two fault tests. | `--allow-lag` in the smoke run and the short set, which use no figures. Violations, stalls and the limit on unjudged entries still fail them. `make test-faults` keeps the rule. |
| The link proxies run in the test's process | When only that process stopped for 0.56 s, all four servers found themselves isolated, and an upload of the rolling restart got 503. | Only tests with faults of links have proxies. |
| A browser that gets no CPU time shows no frames | Both `worker-killed` cases failed; in the first, each viewer had 0.7 s of "stall". | A probe visits each CPU in turn, and records its own delays. A late frame does not count if the player had the media and such delays cover a quarter of the step. The limit of 0.5 s is the same. |

At first CI set `STALLS=underruns`, which ignored every freeze or skip inside buffered media, such as a decoder's. With the probe, those count unless the machine was measurably late at that moment.
On saturated cores the result approaches the old one, and each viewer's line shows the omitted time as `starved`. A second video as the witness would miss one withheld vCPU.

## Rejected

Judging only losses and wrong answers in the short fault set would suit any machine. But these runs are CI's only check of the time limits
with real etcd and real sockets, and the limits held through the injected stalls once the causes above were gone.

## What remains

A run can still fail if the machine lacks CPU time for seconds. With the 6 cores saturated by other tests, `TestLostCopiesAreRepaired` once had
8 gaps in the lowest rendition; the cause is inferred from the servers' logs, and the assertion now names the gaps' seconds.
In the audit, on 6 saturated cores, the repair after two empty disks took over the allowed minute, because a busy server limits it to a tenth of its writes. On 9 cores that fault took 1.6 s, at the start of a run.

## The long fault set

`make test-faults` ran at 231b970d with six clusters at once on the 6 cores, for part of the time beside a seventh and a browser. Six tests failed.

| Test | Failure | Afterwards |
| --- | --- | --- |
| `TestSecondFailureRightAfterAPartition` | The load ended 13 s before the faults, and 14 s in a second run: each relapse doubles a slow server's wait. | Its load lasts 30 s longer, as does that of `TestFailuresOfAServerWithAllRoles`, which once had only 10 s left. It passed. |
| `TestFailuresOfTheDelegate`, slow links, pools of 6 and 1 | 20 gaps in the lowest rendition; a stall of 0.45 s. In the first, the slow server was twice recognized only after about 6 s. | Each passed one run with less load. |
| The same, pause, pool of 1 | 3 gaps in the lowest rendition | It passed one run. |
| The same, partition, pool of 1 | 3 appends 0.1 to 0.5 s late, after a healthy server was taken for slow | **One of three further runs failed**, with 2 gaps in the lowest rendition, each about 2 s after a partition had healed. 5d09251 and 7bf5519 passed one run each. |
| `TestRandomFaults`, 3 servers | 3 gaps in the lowest rendition, and a source after 5.5 s, when a server was killed and started again | Its first 200 s passed twice, with sources within 0.6 s at that fault. |

No data was lost and no answer was wrong. Contention for the cores probably explains the failures, except the first and the repeated partition, but that is not proven.
The 6 s would follow from the rule that a server is [busy and not slow](full-links.md) while all probes wait in queues.
