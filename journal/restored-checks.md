# Restoring the loosened checks

## Problem

Before release 0.4.0, several checks were [loosened](test-changes.md), some after they had failed. Each was to be restored, or replaced by one as strict, while CI must not fail at random.
All runs were on 2 to 4 cores of a 32-core VM, whose other cores and ext4 disk were busy with builds and tests. The stricter checks found three bugs, which are fixed, and one that is open.

## The checks

| Check | What was loosened | What stands now | Evidence |
| --- | --- | --- | --- |
| Real disk | CI had all data on a tmpfs. | The smoke run and the short fault set use the real disk, after `sync`. Each fault test logs its slowest sync. **`make test`, the players and the installation stay on a tmpfs**, since many clusters at once on 32 cores could not be tried. | Smoke: 3 of 3 runs. Short set: 4 of 4, one beside other work on its 2 cores. The slowest sync was 103 ms. |
| Late timers | `--allow-lag` in both | Both must be valid. A run whose *only* fault is the load tool's lag is repeated once, and must then be valid. A failed run never is. `bench`'s functional tests keep the flag. | Timers were at most 114 ms late, of 1 s allowed. With 22 or 24 injected stops of 0.16 s, both repeated once and passed. |
| Link proxies | Removed from tests without link faults, after a stop of all links gave a 503 | They stay out: no assertion depends on them. `TestBriefStopOfAllLinksBetweenServersBreaksNoPromise` injects that stop, for 0.56 and 0.9 s, and shows the 503 at times. | 100 of 100. Its first version recorded no fault, and had `result_delayed` in 2 of 20 runs at 0.9 s. That version was wrong: every server is cut off. |
| Property seeds | One seed | CI keeps it. `make test-properties` draws new ones. | All seven tests passed 200,000 new inputs each. |
| Longer loads | 30 s more for any recovery in two fault tests | The limits of 90 and 110 s are back, plus only the documented doubling for each relapse of that run, at most 30 s. `TestServerReturnsInTimeAfterRelapses` limits each return. | `TestFailuresOfAServerWithAllRoles` had over 20 s to spare in 7 of 7 runs. **`TestSecondFailureRightAfterAPartition` had only 2 to 4 s,** in 4 of 4. The virtual test: 20 of 20. |
| The audit's wait for shards | 6 minutes instead of 30 s | 30 s once the weight is 1. The weight still has 6 minutes there, but the virtual test allows 40 s for both after three pauses, partitions or crashes. Nothing times the slower return after repeated overloads. | One audit of two faults passed, without a low weight. The virtual returns took 13 to 31 s. |
| Lowest gaps if the workers' server fails | Excused and not counted | Counted in `lowest_gaps_at_delegate_failure`. The strict check is [an expected failure](bugs/delegate-failure-costs-lowest-parts.md); other tests still tolerate these gaps. | It failed as expected in 29 of 29 runs. |
| `window_short` | Excused 18 s early | The load tool reads `reconnect_window` from the cluster. | The self-check has 75 and 80 s around the limit of 78 s. |
| `object_missing` of a part | 24 s from the upload's start | 24 s from the first listing, also for segments. That is stricter than the original. | A new self-check at 23.9 s |
| A dropped, timely part result | No rule | `coverage.rendition_parts_dropped`; see below. | It found [a bug](bugs/handover-drops-part-results.md). `TestLowLatencyViewersDoNotStallWhenWorkersFail` requires 0 in CI: 28 of 28, and about 14 before. |
| `TestRandomPublishersStayInSync` | A wider margin from seed 20 on | One margin for all seeds. Seeds 20 to 99 of the failing case are an expected failure. | Of 500 seeds, others fail too, in at least five cases, all with a clock jump of one track: next to a gap, or of 10.3 to 11.4 s. Not fixed; [the first is undecidable](timeline-model.md). |
| SRT callers | They discard no late packets. | `make test-faults` also runs the package with default callers. CI keeps the tolerant ones. | All 140 tests passed once with them. |
| `TestAcknowledgedPacketsReachALateReader` | It failed 1 of 940 runs with stalls. | Unchanged, and **not traced**. | 1,600 of 1,600 with one or three stops of 0.7 to 2.2 s |
| `TestPausedOriginCostsABlockingReloadOneTimeout`, the successions | They fail at stalls of 1 and 2 s. | Unchanged. Such a stall exceeds the timeouts that they test. | The first passed 30 of 30 beside two busy processes on its 2 cores. Stalls were not tried again. |
| `TestDividedPoolLeavesADegradedPath`, `TestSmallPoolWithAFullLinkKeepsTheLowestRendition` | One run instead of 10 and 8 | `make test-virtual` runs each 10 times. | 20 of 20 each |
| `TestSeaweedFS` | It repeated failed requests, and took any error for a wrong secret. | No repetition, and it requires 403 and "signature". The repetitions hid a timeout in *every* run: SeaweedFS creates its volumes 15 s after its start. The test now waits for that. | 24 of 24, six at once beside two simulations on 2 cores |
| Killed resident encoders | Two players' tests use the FFmpeg program. | `TestRenditionsContinueAfterAResidentEncoderOrItsWorkerIsKilled`. **It has no player, and no low latency.** | 7 of 7, six of them on saturated cores |
| Flash sources with 8 threads | The other source loses a frame. | The bug is [fixed](bugs/flashes-lose-frames.md), and sources from 1 and 3 threads must pass too. | |
| `push` may send a GET before it refuses its input | Unreviewed | Reviewed and kept. The GET changes nothing, any write fails the test, and the wait for the handlers is stricter than before. | From the diff |
| `TestMatchingKeepsNoSurvivorBehind` | The simulator charged 10 ns a step. | It charges the measured 25 ns. The original case passes, and two more seeds at 0.8 cores. The other seeds at 0.75 are an expected failure. | See below. |
| `TestNoisyShortJobsDoNotFlapTheLine` | Other seeds exceeded the limit. | The product is fixed. CI has three of those seeds, and `make test-properties` 100. | 6 of 100 failed before, and 0 of 140 now. |

The runs also traced [an intermittent failure](bugs/slow-stream-keeps-the-lowest-rendition.md) of `make test`: 3 of 130 cold starts had a gap before the fix, and 0 of 260 after it.

## What made fdatasync slow

A probe synced 64 bytes ten times a second for 70 minutes. The five slowest syncs, of 142 to 230 ms, all coincided with the writeback of 0.5 to 2.5 GB; the usual one took under 15 ms.
This VM keeps dirty pages for 10 minutes, so a build's output is written in the middle of a later test. `sync` took 1.3 s and moves that ahead of the test.
**The earlier 2.8 s did not recur,** even when 2 GB were written at once (89 ms). The host's disk was probably slower then, and `sync` cannot prevent that. A run that fails so shows it in its log.
Repeating such a run was rejected: that could hide a loss.

## Dropped parts

A part's result gets no answer, so the checker compares its time with the earliest possible deadline, less 0.5 s. It leaves out server failures, workers that the scenario stops or slows on their link, and attempts that have missed a part.
A saturated server may rightly be slower, and a cancellation may cross a result. So this is a count and no violation, and only tests without a shortfall require 0. An acknowledgement in the protocol would make it exact.

## The cost of a step

In `server-loss`, the scheduler's ticks took 21 to 25 ns a step where they were long, and 24 to 27 ns overall. The simulator's other costs are near this machine's.

| ns a step, cores | Seeds of 6 within the limits | Most gaps in 160p30 |
| --- | --- | --- |
| 0, 0.75 | 6 | 0.01% |
| 25, 0.75 | 1 | 23% |
| 25, 0.78 | 3 | 18% |
| 25, 0.8 | 6 | 0 |

So matching raises the survivors' need by up to 7%. Making it cheaper was not tried. Unlike a server, the simulator does not shed for its own load.

## The noisy pool

In a trace, the occupancy's correction stayed at about 1.1, because it is learned only from steady capacity. So the line restored too much, and the backlog then shed a quarter.

| In a noisy pool | Seeds | Transitions: mean, most | Seeds over 0.2 | `capacity_share` |
| --- | --- | --- | --- | --- |
| Before | 70 | 0.151, 0.263 | 6 | 0.941 |
| No correction above 1 | 70 | 0.129, 0.198 | 0 | 0.933 |
| Twice the drain time | 70 | 0.137, 0.219 | 1 | 0.946 |
| Three times | 140 | 0.130, 0.235 | 1 | 0.947 |
| No correction, and three times (chosen) | 140 | 0.122, 0.188 | 0 | 0.937 |

The choice costs such a pool 0.4 points. Five other scenarios at a hundredth of their counts were unchanged with `encode_noise=0.15`. With 0.4, one lost 0.2 points and one gained 0.1. Real encoders were not measured.
