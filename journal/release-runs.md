# Runs on the release code

## Release 0.1.0

Most figures were first measured while the code was still changing. These runs repeat the main ones on the product code of commit 1c1d3ce,
on AMD EPYC virtual machines, with timers in place of encoders.

| Run | Outcome |
| --- | --- |
| `steady.yaml --payload-scale 0.01`, one 32-core machine | No violation; 3,000 jobs/s; source p99 194 ms; 1,588 MB |
| `steady.yaml --scale 0.02`, real sizes, the same machine | No violation; 880 MB; 87 ms of CPU per segment with 5% of the viewers |
| `server-faults.yaml`, full counts; `zombies.yaml --scale 1.8`; `make audit` | No violation |
| Eight shedding scenarios, three seeds each | 22 of 24 passed at the first attempt |
| 105 random faults on five servers | No violation by 1,245 s of 1,260 s; the final report was not collected |
| `make test-players` | Two of eight cases failed, because Chromium's native player failed as it started |

## The two failed `zombies` runs

Seeds 2 and 3 had 57 and 193 late listings, and 3 and 13 gaps in 160p30. The servers logged no election, takeover or warning after their start.
One of the two load machines had lost 21% of its CPU time to its host, against at most 8% on the other 44 machines of the series. Both seeds passed on fresh machines, with one attempt each.
A starved load machine is the likely cause, but was not reproduced on purpose. `bench` counted both runs as valid, with timers at most 611 ms late, so its validity rule did not catch this. It now refuses a run with more than 10% steal that has violations.

## Not repeated

The runs of `docs/sizing.md`, the failover on separate machines, and the run with real workers that use the CPU.

## Latency and viewers of release 0.1.0 on separate machines

These figures were in the manual until benchmarks on one machine replaced them. The later ones differ mostly by their method; see [latency-tail.md](latency-tail.md).

Three servers with two cores each admit about 2,070 of these channels. The first row is 70% of that.

| Servers | Channels | Source p99 / max | Result listed, p99 | `sparecast bench scenarios/…` |
| --- | --- | --- | --- | --- |
| 3 × 2 cores of 8 | 1,449 | 260 / 472 ms | 246 ms | `steady.yaml --scale 0.483 --payload-scale 0.02` |
| 3 × 2 cores of 4 | 1,449 | 362 / 600 ms | 334 ms | The same |
| 3 × 4 cores | 1,000 | 179 / 473 ms | 171 ms | `churn.yaml --payload-scale 0.01` |
| 3 × 8 cores | 3,000 | 201 to 293 ms in four runs | 204 to 308 ms | `steady.yaml --payload-scale 0.001` |
| 12 × 4 cores, one lost | 3,000 | 356 / 1,538 ms | 269 ms | `peak-losses.yaml --payload-scale 0.06` |
| 5 × 4 cores, one lost | 3,000 | 913 / 2,351 ms | 636 ms | `peak-losses.yaml --payload-scale 0.001` |

The mean save takes about 90 ms. The likely cause of the tail is the garbage collector's marking, which takes about 130 ms every 4 s with 1,000 channels on a server. A `commit_interval` of 50 ms did not shorten it.

The peak (`steady.yaml --payload-scale 0.001`, three or five servers) was transcoded without violation while wrk read playlists through [nginx](../deploy/nginx/sparecast.conf), with Zipf 1.1 over channels.
Each edge shared its machine with its wrk. In the last two rows its cache was on tmpfs.

| Edges | Channels watched | Requests/s at the edges | Requests/s that reached the origin |
| --- | --- | --- | --- |
| 2 × 8 cores | 50 | 83,000 | about 200 |
| 2 × 8 cores | 50 | 295,000 | about 200 |
| 2 × 8 cores | 3,000 | 82,000 | about 8,500 |
| 4 × 4 cores | 3,000 | 94,000 | about 13,000 |
| 1, on one saturated 32-core machine with the servers and all load | 3,000 | 74,000, then 99,000 | about 5,200, then 5,700 |

An edge fetches a playlist at most once a second, so the origin's load follows the edges and the watched playlists, not the viewers.

Without a cache, a server with one core answered 12,500 to 14,400 playlist requests/s on `listen.viewer`, beside its channels. That is 20,000 to 23,000 per core that the requests
used there, or 16,000 to 19,000 with the owners' share. `listen.http` is about a third slower.


## Release 0.2.0

All on single 32 vCPU AMD EPYC VMs; nothing ran on separate machines. After d6bd186 the servers changed only in that a new controller moves workers during a hold. Several suites often shared the machine, on separate vCPUs.

| Run | Commit | Outcome |
| --- | --- | --- |
| `server-faults.yaml` | b147f5b | No violation, but the graceful restart shed 720p60 for 20 s; fixed in 6626f77 |
| | 6c5fa20 | No violation, stall or 160p30 gap |
| | cc1bc07 | No violation, but **182 s of stalls** and a source of 6.2 s, beside 18 other clusters. Its median latency was about twice the usual between the faults too, so contention is the likely cause. The overlapping read batches of that commit are not ruled out. |
| | d6bd186 | Invalid by the rule of that commit, with 23% of steal. No violation or stall; two 160p30 gaps |
| | 4815bd5 | 23% of steal again. No violation, stall or 160p30 gap; the graceful restart took 1,203 ms |
| `make test-faults` | 0df1247 | `TestSlowLinks` **failed** on a stall of 0.9 s; see [failover](failover.md#viewer-stalls) |
| | cc1bc07 | Passed |
| `make test-overload` | 0df1247 | The link case **failed**; see [overload](overload.md#what-failed). On 6c5fa20 it and three other cases passed; the rest were not repeated. |
| `make audit`, seed 105 | d6bd186 | Passed. One graceful restart was followed by 30 gaps in 160p30, which no rule forbids. |
| Four of its faults, with and without the hold of a drain | d6bd186 | Both **failed** `freeze` (up to 8.9 s), on four shared vCPUs where the audit asks for eight. The run without the hold had 37 gaps in 160p30 at one restart, so the hold is not their only cause: a server took over shards and had no worker for 6.5 s, for an unknown reason. The hold did also keep a new controller from moving workers, which is fixed. |
| `make test-players` | 0df1247 | Passed |
| | d6bd186 | Nine of ten cases passed. The tenth **failed** on an error of the harness; see [test-changes](test-changes.md#after-the-second-check). The full-size test was not repeated. |
| `zombies.yaml --scale 1.8`, seeds 1 to 3 | 0df1247 | No violation. Release 0.1.0, run alternately, had 100 late listings in one run, in which the host was contended. |
| `make bench-peers` | 6c5fa20 | Two of 12 runs of Sparecast missed the rate; see the manual |

The four runs of `server-faults.yaml`, from 6c5fa20 on, had these values of `source_publish_ms_max`, and appends up to 10.8 s apart:

| The machine | Crash | Pause | Empty disk | Partition from the other servers | Graceful restart | Stalls, s | 160p30 gaps |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 18 vCPUs beside other tests | 2,293 | 2,527 | 2,438 | 3,731 | 671 | 0 | 0 |
| The same, beside 18 other test clusters | 2,969 | 2,907 | **6,207** | 3,858 | **1,232** | **182** | 2 |
| 32 vCPUs with 23% of steal | 3,067 | 2,835 | 3,579 | 3,518 | 713 | 0 | 2 |
| Again, with 23% of steal | 2,274 | 2,145 | 3,221 | 3,560 | **1,203** | 0 | 0 |

## Release 0.2.1

All on one 32 vCPU AMD EPYC VM, one run each. The product code is that of c251c7f. [The third check](independent-check.md#the-third-check) lists the audits and `make test-faults`.

| Run | Commit | Outcome |
| --- | --- | --- |
| `server-faults.yaml` | 600971f | No violation, stall or 160p30 gap; crash 1,421 ms, pause 1,425, graceful restart 516 |
| | c251c7f | The same; see the manual |
| Seven shedding scenarios, full counts | c251c7f | No violation |
| `churn.yaml` | 473f83e | No violation |
| `TestSaturatedDisksShedRenditions` | 9c3a0a6 | **Failed** with one result that was still unlisted 1.2 s after its acceptance |
| `make test-overload` | c251c7f | Passed |
| `make test-players` | 600971f | Passed |
| `TestFailuresOfTheDelegate` | c251c7f | Both cases with slow links **failed**; see [failover](failover.md#a-slow-delegate) |

Not repeated: `zombies.yaml`, the `make bench-*` targets, and `make test-faults` on c251c7f.

## Release 0.2.2

All on one 32 vCPU AMD EPYC VM. The product code is that of 14fc8da. [The independent check](independent-check.md) lists the audits; the last one **failed** on one 160p30 gap in a segment of 1 s.

| Run | Commit | Outcome |
| --- | --- | --- |
| `make test-faults` | e971f91 | Passed |
| `make test-faults SEED=2` | 6b0c17a | **Failed** with 4.1 s of stalls; see [failover](failover.md#when-the-delegate-also-leads-etcd) |
| | 6de6704 | **Failed**: a status right after `server remove` still listed the server. The removal now waits for the view. |
| | 14fc8da | Passed. Through a single failure, the slowest source took 3,191 ms. |
| `make test-overload` | 14fc8da | Passed |
| `server-faults.yaml`, `zombies.yaml` with and without `--scale 1.8` | 14fc8da | No violation, stall or 160p30 gap in one run each |
| `make bench-peers` with 52 GB free | 14fc8da | Five of six runs of Sparecast were **invalid**, with 2 to 8 refused starts. With 71 GB free there was none, so disk space is the likely cause. SeaweedFS: 51.4, 49.2, 62.3 ms; the valid run, with TLS: 42.1. |
| Its Sparecast runs alone | 14fc8da | 32.0 and 32.5 ms, far above the 20.9 of release 0.2.0 on another machine. Alternated here, 0.2.0 had 31.9 and 27.9, and 14fc8da had 32.5 and 24.4. |
| `make bench-peers` with 71 GB free | 14fc8da | All nine runs valid; see the manual. Release 0.2.0 had 20.9 ms, and 44.1 with TLS, against 47.3 for SeaweedFS. |
| `make bench-latency` (three runs), `bench-origin` and `bench-edge` (two each) | 14fc8da | No violation; see the manual |

Not repeated: everything on separate machines, the seven shedding scenarios on real servers, `churn.yaml`, the cost of stream ingest, the component benchmarks, and the whole of `make test-players`.

## Release 0.2.3

All on one 32 vCPU AMD EPYC VM. The product code is that of b836685, apart from one comment. CI had failed on 0.2.2; see [flaky tests](flaky-tests.md). [The independent check](independent-check.md) lists the audits.

| Run | Commit | Outcome |
| --- | --- | --- |
| `make test-faults SEED=2` | 239311c | **Failed** in three cases; see [the backoff inside a proxy](failover.md#a-backoff-inside-a-proxy) and [the speed that collapsed](failover.md#the-speed-that-collapsed) |
| | b836685 | Passed, with 271 faults |
| `make test-overload` | b836685 | Passed |
| `server-faults.yaml`, `zombies.yaml` with and without `--scale 1.8` | b836685 | No violation, stall or 160p30 gap in one run each, with 3 to 8% of steal |
| `make bench-peers`, `bench-latency` (three runs), `bench-origin` (two), the simulator's tables | b836685 | All valid; see the manual |
| `BenchmarkFillAndOpen`, 1 kB objects, alternately | Both | 510, 549 and 584 MB/s for 0.2.2; 528, 556 and 541 for 0.2.3 |
| `preempt-half` on real servers | b836685 | No violation or stall; `capacity_share` 0.9743 |
| `preempt-most` on real servers, beside `.ci/run` | b836685 | No violation or 160p30 gap, `capacity_share` 0.9534, but **9.9 s of stalls**, where 0.2.1 had none. The cause is unknown. One repeat of each release, side by side, had none (0.9519, and 0.9549 for 0.2.2). |

`make bench-edge` alternated between the releases after its first run had failed. A refused start invalidates a run.

| Release | Steal, % | Refused starts | Other findings |
| --- | --- | --- | --- |
| 0.2.3 | 6.9, 10.6, 8.2, 3.3, 0.0, 0.6 | 246, 1,032, 587, 260, 1, 99 | Four `result_delayed` in the first run |
| 0.2.2 | 9.2, 5.4, 2.3, 0.3, 0.2 | 361, 369, 0, 0, unknown | The last run ended at 110,000 requests/s on a playlist that ended before sequence 14, after one that ended before 15 |

The refusals follow the steal, but 0.2.3 also had some without it, so **a regression in admission is not excluded**. The older playlist came through nginx, whose configuration is the same in both releases.
Neither was investigated.

Not repeated: everything on separate machines, the other five shedding scenarios on real servers, `churn.yaml`, the cost of stream ingest, most component benchmarks, and the whole of `make test-players`.

## Release 0.3.1

All on one 32 vCPU VM, each on its own cores beside other work. The scenarios had timers as encoders, and `--payload-scale 0.01` unless noted.

| Run | Commit | Outcome |
| --- | --- | --- |
| `make test-upgrade` | 36c41b6 | Passed, with the expected failure for 0.2.3 |
| `make test-faults`; `make test-virtual SEEDS=1000` | 6dcbe2e | Passed |
| `make test-overload` | 5a9045b | [**Failed**](bugs/overload-tests-fail.md) in four tests |
| | 7e04ec6 | Passed, with one expected failure |
| `make audit` | 6dcbe2e | **Failed** in `TestVideo`, which was [changed](test-changes.md#release-031) |
| | 5ba1c0a | Passed |
| `make test-players`, 8 cores | 7e04ec6 | Stopped after both `shed` cases had **failed**; they were [changed](test-changes.md#release-031) |
| The same with three cases at once on 10 cores, where the default is one on 12 | 5ba1c0a | Four cases **failed**: Shaka ended below its quality, and Shaka, video.js and Chromium stalled for 0.5 to 2 s |
| Those four, one at a time | 5ba1c0a | Passed. `long-reconnect` later [failed without contention](bugs/no-reserve-after-reconnect.md). |
| `go test ./test/virtual`, 20 times in a row | 5ba1c0a | Passed |
| `steady`, `preempt-800`, `noisy-capacity` at full counts | 5ba1c0a | No violation or stall |
| `server-faults` at full counts | 0b70bf3; 5ba1c0a | No violation or stall. Slowest source 3.0 s; 2.4 s. 30; 5 gaps in 160p30, all at an owner's failure. |
| `zombies --scale 1.8 --payload-scale 0.001` | 5ba1c0a | No violation or stall, at 13,542 writes/s |
| Independent histories, by a model | 5ba1c0a | Numbered segments: no violation. Streams: **eight**, from the [replaced window](bugs/new-broadcast-removes-ended-window.md) and a [lost end](bugs/next-stream-discards-clean-end.md). |

One `master.m3u8` omitted the source while its server's link was limited. A repeat showed that for two of 18 SRT channels: each had lost two keyframes in a row, so a segment began inside a GOP.
That is [the documented behavior](../docs/players.md#long-keyframe-intervals). The ends without a webhook in a history of mixed versions match [a bug of 0.3.0](bugs/short-broadcast-has-no-events.md).

Two workers at 94% load once missed eight deadlines in 29 segments without shedding. That run's settings and logs were not kept. Eight synthetic channels on two real workers at 94 to 100% then missed none in 220 segments.
The simulator comes closest with two channels, 500 ms of jitter, unequal workers and `encode_noise` 0.2: up to six misses of 720p60 in 29 segments per channel, beside some shedding.
The observation itself stays unexplained. The simulated misses are no bug: the line keeps no reserve, so a segment that does not fit loses its highest renditions. In 20 seeds there was no violation, no inversion and no gap in the lowest rendition.

### After f40ed0a

| Run | Commit | Outcome |
| --- | --- | --- |
| `make test` on 2 cores | 3be678c | Passed |
| `make test-virtual SEEDS=1000` | d2af2c3 | Passed |
| `make test-upgrade` | 5aff1fd | Passed |
| `make test-overload` | 7c5e95b | [**Failed**](bugs/overload-tests-fail.md) with one gap in 160p30 |
| `make test-players`, 12 cores | 7c5e95b | [**Failed**](bugs/no-reserve-after-reconnect.md) in `long-reconnect` |
| `make test-faults` | 3e8a8df | **Failed** in two cases. One was [the checker's error](test-changes.md#after-5aff1fd), and passed after its correction. The other is the first entry below. |
| `go test ./test/virtual`, 20 times in a row | 1c1d4bb | Passed |
| `make audit` | b2ec041 | Passed |
| `noisy-capacity`, `preempt-800` at full counts | 787aba8 | No violation |
| `zombies --scale 1.8 --payload-scale 0.001`, twice, on 16 cores | 787aba8 | **Failed** with over 500,000 violations each, from [a lack of CPU time](bugs/cpu-starvation.md). A short run of f40ed0a collapsed too. |
| The same on 32 cores, of which it used 21 | 787aba8 | No violation or stall, at 13,521 writes/s |
| `server-faults`, beside the first of those runs | 787aba8 | No violation, but **stalls** of 5,304 viewer-seconds |
| Ten independent histories with 170 faults, by a model | f40ed0a | No wrong bytes, playlist regression or lost admin write. Five **failed**: [one find](bugs/hedge-delay-grows.md), a harness error, an unseen last entry, and two with time limits missed during several failures. |

### After 787aba8

| Run | Commit | Outcome |
| --- | --- | --- |
| Five independent histories with 89 faults, by a model | 787aba8 | No acknowledged segment or admin write was lost. Four **failed**: unseen last entries, [refused starts](bugs/one-full-disk-refuses-starts.md), and stalls on overloaded cores. |
| `make test-overload` | 4d4e446 | Passed, with one expected failure |
| `make test-virtual SEEDS=1000` | ec454fd | Passed |
| `make test-faults` | c4b1144 | Passed |
| The 64 scripts that showed the bugs of 0.3.0 | c4b1144 | 60 passed. Two show known issues. Two **failed** from busy cores and a used port, and then passed. |
| Four faults of `make audit` on 3 cores, where it asks for 8 | 8fa048f | **Failed** three times with late renditions and freezes, and passed once on d07eb16. Busy cores are the suspected cause. |
| `make audit` on 11 cores | 782b26a | Passed |
| `make test-upgrade` | 9c8283f | Passed |
| `zombies --scale 1.8 --payload-scale 0.001`, alone on 32 cores | cc184ae | No violation or stall, at 13,523 writes/s |
| `server-faults` at full counts, on 20 cores beside the player tests | cc184ae | No violation, but **stalls** of 1,423 viewer-seconds (3.6 s among the sampled viewers) and 43 gaps in 160p30. Untraced. |

An independent test of the media fixes, by a model, left five leads. All repeated on real processes with 7cc7ae7:

| Lead | Outcome |
| --- | --- |
| Gaps with the reason `input`, for an open GOP at 2 fps with video gaps | [Fixed](bugs/short-input-after-recovery-point.md). |
| A wrong frame in a rendition of an open GOP at 5 fps | [Fixed](bugs/pause-loses-leading-pictures.md). The order in a [divided run of B-frames](bugs/long-b-frame-run.md) is still open. |
| A disconnect of intra refresh with B-frames and gaps at 5 fps | The documented limit of one segment per refresh: the same stream without gaps is refused too. Four settings that are accepted without gaps had no disconnect in 80 streams with gaps. |
| Discontinuities at video gaps in numbered segments that were cut by DTS | [Open](bugs/short-gap-before-numbered-segment.md). |
| FFmpeg's warnings about timestamps in joined renditions | At 5 fps, one remains from a divided run of B-frames. At 30 fps all DTS and decoded PTS increase, and the warnings end with `-copyts -fps_mode passthrough -enc_time_base 1/90000`. FFmpeg otherwise rewrites timestamps, also a source's. It probably follows the frame rate in the SPS, which in a rendition is its segment's mean. |

### Traced in 0.3.1, with the servers unchanged

- **Listed results whose upload got 410** were [a bug of the load tool](bugs/paused-link-hides-upload.md).
- **A quarantined worker may publish through another server for 2 s.** The quarantine travels with the cluster status, which takes up to 1 s to the controller and 1 s back, and longer during its failover. That is part of the 60 s in which a wrong worker is out; invalid bytes are refused by any server regardless. See `TestEveryServerRefusesAQuarantinedWorkerWithinTwoSeconds`.
- **48 workers stay on one server after a partition of 2 s.** While a third reconnects, the controller may count under 40 and name a delegate, which stays up to 80 workers. A pool that grows from 39 reaches the same state, and the promises hold through that server's crash. See `TestPoolThatWasBrieflySmallSurvivesItsDelegate`.
- **With two of three disks full, the healthy member leads a recovery every 0.6 s.** An invitation overrides the others' restart delay, and they fail again. In six minutes, 636 recoveries took 0.18 cores, and the healthy server's memory, disk use and descriptors did not grow. Writes resumed 1.4 s after the disks had space, and nothing was lost. A member that is not invited waits out its restart delay of up to 30 s: that explains one repair of 31 s, and writes took 12 s to resume in a run in which the healthy member led no recovery. See `TestRecoveriesWithTwoFailingDisksLoseNoCommit`.
- **`TestRollingUpgrade` from 0.2.3 failed four of five times with three clusters on four cores.** Workers without CPU time expose [that release's timing](bugs/append-interval-in-old-upgrade.md), a known issue.
- **An ended playlist was removed 16 s late after a kill of all servers.** The broadcast ended at 462.4 s, the servers were down from 468.3 s for up to 9.3 s, and the last 200 was at 493.4 s, about 15 s after their return. An outage restarts that period, because no viewer could read the last entries. 0.3.0 has the same code, but its documents omitted the exception. See `TestOutageOfTheClusterRestartsTheListingOfAnEndedPlaylist`.

### After 7cc7ae7

The product's code is the same from 949b789 on.

| Run | Commit | Outcome |
| --- | --- | --- |
| `server-faults` at full counts, alone on 32 cores | 7cc7ae7 | **Failed** with 10,786 violations and stalls. All violations came in the first 85 s, in which the host mostly stole 29 to 49% of the CPU time. About eight viewers stalled at every segment until the end; that was not traced. |
| The same at scale 0.3, on 8 cores | 7cc7ae7 | **Failed** with 1,296 violations during 34 to 42% of steal. One earlier stall was [traced](bugs/takeover-outlasts-deadline.md). |
| Its first 115 s at full counts, three times on an idle machine | dc63883 | [No violation, stall or missed entry](fix-cost.md) |
| 13 independent histories with 165 faults, by a model | 7cc7ae7 | No lost source, older playlist or wrong bytes. Two **failed** from a [degraded path](bugs/degraded-worker-path.md); three passed only after corrections of the checker. |
| Real video over five protocols through a server's crash, by a model | 7cc7ae7 | Passed |
| Seven faults of `make audit` on 3 busy cores | about 29c702c | **Failed** with one gap in 160p30 during a slow link, which was not traced |
| `make test-virtual SEEDS=1000` | dc63883 | Passed |
| `make test-players PLAYER_TESTS=players` | 244ad91 | Passed |
| `make test-faults`, `test-overload`, `test-upgrade` | 949b789 | Passed |

Leads that nobody has repeated: a correct clock step past a known peer certificate's expiry may be ignored; picture checks of short open-GOP segments are often inconclusive; and a divided pool on a degraded path alternated with a delegated one.
With FFmpeg 9.0.2, the slow intra refresh of `TestStreamsWithoutFurtherIDRFramesGetAllRenditions` fails; it passes with 5.1.

## Toward 0.4.0: the correctness changes

One VM with 32 AMD EPYC vCPUs, mostly shared with other runs. The independent tests were run by models.

| Run | Commit | Outcome |
| --- | --- | --- |
| `steady` at full counts for 70 s, payloads 0.01, alone on 32 vCPUs; three runs each, alternately | 5d09251; 10fc85b | No violation or missed entry. Server CPU per segment: 7.19, 7.49, 6.57 ms; 7.11, 6.47, 6.28 ms. The ranges overlap, so no change is shown. |
| `make test` on 6 busy cores | 5a0bf5c | **Failed** twice: FFmpeg starved at idle priority in the memory test, and a zone test counted a repair of its setup. Both tests are corrected. |
| `.ci/run` on 10 busy cores | 767cdf1 | **Failed** in `TestCompletedWriteWithdrawsItsQueuedPut`, a race of the test (13 of 900 under load; 0 of 900 in virtual time). Its later steps passed on 66261aa. |
| `test/virtual` 20 times | 10fc85b | Passed. An earlier series had [one untraced gap](flaky-tests.md#whole-servers-in-virtual-time). |
| `internal/ingest` 20 times | 658ecca | Passed |
| `.ci/run` | 64b4af0 | **Failed** by [a race in the product](bugs/late-save-discards-successor.md) |
| `make test-upgrade` | 0d00317 | Passed |
| Four faults of the audit | about e1b561b | **Failed**: its checker demanded that banned segments return. |
| `make audit` | 658ecca | All but `TestFaults` passed. That **failed** by a timeout of its own serial reads of hidden segments; with concurrent reads, its 22 faults passed. |
| OpenArena at 1080p60 over RTMP, five hls.js players behind nginx, the owner killed, from a fresh clone | 6821240 | No gap and no stall |
| Independent histories: 36 faults on three servers; 27 and 14 on six servers in three zones | up to 1a3e661; 403fd8a, 658ecca | No violation within the promises. A stricter checker noted a discontinuity after a ban of 0.2 s, and an entry that the URL without a broadcast never showed. |
| Independent tests of sessions, operations and media | fcc48b4 to 658ecca | 20 finds. The fixed ones are in `bugs/`. Still open: a still picture that is a B-frame; the order of short files over HTTP; a takeover that gets 412 has disconnected the live publisher; a pool's only worker that denies its fault. |
| The player case `reconnect` | 5d09251; about f51ff0d | Passed, but Shaka on a rendition stalled 7 to 9 s at a hole of about 0.1 s in 1 of 4 runs of the old code, and 6 of 7 of the new. A regression is not excluded. |

## Release 0.4.0

Otherwise idle VMs with 32 AMD EPYC vCPUs, whose hosts have other tenants. Three servers share 15 vCPUs, and the load tool has 17:

```sh
taskset -c 15-31 bin/sparecast bench SCENARIO --tls --payload-scale 0.01 --viewer-sample 0.001 --server-cpus 0-14 --data-dir /dev/shm
```

Counts are full, but payloads are 1%, 0.1% of the viewers play, the disks are tmpfs, encoders are timers, and no delay separates the servers.
Wait is the time that all vCPUs together waited for the host. The first four runs are of 2de6e45f, the others of dc54d49a.
Each ran once, and was valid, with no violation or stall. The storm **misses** its `capacity_share` of 0.95. The zone loss and both restarts on small servers are below the standard scenarios' 0.98.

| Scenario | Seconds | `capacity_share` | `missed_share` | Gaps in 160p30 | Slowest source, ms | CPU ms per segment | RSS, MB | Writes/s | Wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `server-faults` | 270 | 0.997 | 0.0010 | 1 | 2,687 | 8.85 | 3,322 | 9,628 | 32 |
| `low-latency`: the same, with 300 channels in low latency | 270 | 0.998 | 0.0028 | 40 | 2,519 | 10.75 | 3,321 | 12,255 | 7 |
| `storm` | 120 | 0.948 | 0.0043 | 11 | 744 | 5.44 | 2,110 | 7,293 | 1 |
| `benchmarks/survivors/run.sh`, `zone` | 52 | 0.963 | 0.0004 | 0 | 866 | 7.15 | 2,242 | 9,357 | 1 |
| `steady` | 100 of 240 | 1.000 | 0.0000 | 0 | 1,652, in the first 10 s | 7.90 | 1,822 | 7,513 | 64 |
| `preempt-800` | 190 of 240 | 0.980 | 0.0000 | 0 | 341 | 6.73 | 2,020 | 7,364 | 7 |
| `noisy-capacity` | 240 | 0.999 | 0.0000 | 0 | 467 | 7.32 | 2,281 | 7,377 | 47 |
| `zombies --scale 1.8 --payload-scale 0.001` | 190 of 240 | 1.000 | 0.0000 | 0 | 1,044 | 6.59 | 2,490 | 13,529 | 9 |
| `run.sh`, `restart`; four vCPUs per server, 300 channels in low latency | 52 | 0.906 | 0.0588 | 13 | 1,579 | 9.61 | 2,379 | 10,055 | 1 |
| The same again | 52 | 0.618 | 0.1106 | 10 | 1,747 | 9.48 | 2,291 | 9,088 | 1 |

Over whole runs, the checker counted gaps in 160p30 without a failure of the channel's owner: 33 in `low-latency`, 7 in `storm`, and 14 and 10 in the restarts. They were not traced.
The CPU cost of recording 300 channels was not measured here.

### Suites and independent checks

These ran on one shared VM. The independent tests were run by models, with seven small channels and data in memory.

| Run | Commit | Outcome |
| --- | --- | --- |
| `.ci/run` on a fresh clone, on 20 and 28 cores | f41d49ee; 9904869a | Passed, in 21 and 20 minutes |
| `make test-upgrade` | 9e9bdf59; 39cd6e84 | Passed for all three earlier releases |
| `make test-overload` on 4 cores, beside `.ci/run` | 9904869a | **Failed** in `TestMemoryStaysWithinItsLimit`: memory stayed within its limit, but one channel's three appends were 0.12 s late on throttled disks. Not traced. The other eight passed, one as an expected failure. |
| `make test-faults`; `make audit` | 231b970d; 9bd758b7 | Both **failed** on six busy cores, and [passed in parts](real-time-suites.md) later, except one case. |
| `make test-players`, without `crash` and 14 cases of the matrix | Up to f862d8c9 | `owner-killed-low` **failed**, since Shaka sank to the lowest variant, and `waiting-low`, since its expected failure did not show. The page's `faults` **failed** two of three runs: a bug of the test, and a delay of 12.9 s against 12. |
| Independent histories of 220 s, with parts, recordings on S3, tokens, bans, zones and deadlines | Up to bccb9fbc | Seven passed. Five **failed** on one leak at the edge, since fixed. One was invalid, with outages that did not recur. One stopped all servers, which is beyond the promises, and found [an open leak](bugs/edge-serves-unchecked-segments.md). |
| The same after the last change of the product | dc54d49a; 9904869a | Three passed. Each of the checker's 37 rules found its seeded error. |

### Against earlier versions

`run.sh BINARY kill`, shortened to 33 s: the server with the most jobs is killed at second 21, for 11 s. CPU time is that of seconds 10 to 20, from `server_samples`, and so includes some of the start.
The slowest source is that from second 18 on. The versions alternated, and values are in the order of the runs.

Against 0.3.1, both sides had the load tool of 9904869a, patched to start another binary as the servers and to omit `public_without_sni` and defaults from their configuration. No run had a violation or stall.

| Servers | CPU ms per segment | Slowest source, ms | `missed_share` | Wait, s |
| --- | --- | --- | --- | --- |
| 5d09251 (0.3.1) | 8.78, 7.24, 6.41 | 1,118, 1,741, 765 | 0, 0, 0 | 32, 25, 1 |
| 9904869a | 8.21, 7.10, 6.60 | 1,535, 1,134, 855 | 0.0052, 0.0020, 0 | 62, 4, 0 |

The ranges overlap, so no change is shown. In a first series, of 52 s with the kill at second 31, 0.3.1 **did not start** three times, because the tool wrote `public_without_sni`.
9904869a passed there, with 8.53, 6.48 and 6.48 ms (seconds 10 to 30), sources of 1,034, 788 and 1,123 ms, and waits of 23, 3 and 2 s.

The current load tool did not begin its load against the baseline's servers within 16 s, so in this series **each side ran its own tool**, with the same scenario. No run had a violation or stall.
The baseline's report has no delay per second, so its slowest source is the report's `source_publish_ms_max`.

| Servers and tool | CPU ms per segment | Slowest source, ms | `missed_share` | Wait, s |
| --- | --- | --- | --- | --- |
| 5ad7c24 (baseline) | 12.54, 11.14, 11.09 | 2,191, 1,282, 1,356 | 0.0140, 0, 0 | 18, 2, 2 |
| 9904869a | 6.87, 6.84, 7.15 | 881, 1,052, 881 | 0, 0.0002, 0 | 1, 1, 2 |

The median CPU time is 38% lower. The tools' requests differ, and their share in that was not measured.

## Release 0.5.0

All ran on one VM of 32 vCPUs, each on its own cores beside other tests, and on a real disk except where noted. The [speed](speed-runs.md), [churn](endurance.md) and [earlier bugs' scripts](regression-scripts.md) have their own entries.
After a414e5f5 the product changed only in [one header](bugs/cut-off-refusal-waits-for-the-body.md).

| Suite | Commit | Result |
| --- | --- | --- |
| `make test` on two cores, tmpfs | 43d0b771 | Passed in 34 minutes |
| `make demo` from a fresh clone | 43d0b771 | Shed and recovered, with no missed segment |
| `.ci/run` | 79d345f8 | **Failed** on [an outdated test of SRT](test-changes.md#the-bound-of-srts-receive-buffer). The later stages passed on 973637c3. |
| `make test-overload`, 4 cores, tmpfs | d3acf9cb | **The flood failed:** sources stayed 20 s late. Alone, it failed again on 4 cores, where the load tool shares the servers', and passed twice on 8. |
| The same on 8 cores | a414e5f5 | Passed |
| `make test-upgrade` | d3acf9cb | **Two tests from 0.3.0 failed** while other work made `fsync` take 0.4 to 1.1 s. |
| The same | a414e5f5 | **One test from 0.3.0 failed** on [a wrong rule](test-changes.md#a-downgrades-last-server), and passed three times with the new one. All from 0.4.0, 0.3.1 and 0.2.3 passed in both runs. |
| `make audit` | d3acf9cb | **Failed** on [three outdated rules](test-changes.md#the-audits-outdated-rules). All 22 faults passed. |
| The same | a414e5f5 | All 22 faults and `TestVideo` passed. **`TestAPITimeline` failed,** since it did not expect the new field `pts_delay`. It now compares that with ffprobe, and passed alone. |
| Its `TestVideo` on 4 cores | 43d0b771 to 050e01c8 | Four passed, and **one failed,** whose message was not kept. Its playlists and frames were right, which leaves the status's count of economy settings as the likely rule. Not traced. |
| `make test-faults` | d3acf9cb | **Two cases of `TestFailuresOfTheDelegate` failed,** with [four causes](bugs/small-pool-failover-costs-lowest-rendition.md). |
| The same | 7aa433b2 | Those passed, but **both cases with slow links failed,** with stalls of 1.0 and 2.7 s, and 14 and 12 gaps in 160p30. All other tests passed. |
| `make test-players`, all files but `players` | 43d0b771 | **`parts-faults` failed** with a stall of 0.504 s, a bug of the watch page that 9aa56625 fixed. |
| Its file `players` | 320174af, cd8913f4 | The 19 cases with standard latency passed. |
| Its cases with low latency | c2df0965 | All of `lowlatency` passed. **Two of the four in `players` failed,** [on Shaka's quality and on a second stall of FFmpeg and mpv](bugs/players-on-low-latency-channels.md). Neither is traced. |

### Slow links of the delegate

These two cases have failed now and then since 0.2. To see whether b98397e0 had made them worse, they ran side by side with and without it. Cells are the clusters that failed.

| Host | Before | With b98397e0 | With only its refusal of old delegations |
| --- | --- | --- | --- |
| In the whole suite, at different times | 0 of 2 | 2 of 2 | |
| 8 clusters on 8 cores, with the other cores busy | 1 of 4, with stalls of 86 s | 3 of 4, with up to 16 s | |
| 16 clusters on 17 cores, with fewer other tests | | 0 of 8 | 2 of 8 |

The two comparisons point in opposite directions, so the change stays. **The cause is not traced,** and the bug is open.

### The last checked history

A model that wrote no fix recorded 8 histories on a414e5f5: 82 faults, 224,645 playlists, 153,202 reads of objects and 255,173 frames of streams, with two sites, zones, outages and standbys. Its checker found 64 of 65 seeded errors.
No confirmed data was lost, and no playlist was wrong. Three SRT streams lost their unsaved end, a known issue. It found three bugs that 0.4.0 has too: the header above, and two of [joins](bugs/join-after-an-incomplete-run.md) and [standbys](bugs/recent-standby-ends-playlists.md) in low latency, which are open.
It did not check audio, real renditions, players, edges, disk faults, overload, verification, backups or upgrades. Its harness stalled for up to 3 s, so its verdicts on time are approximate. It was not repeated after the last fix.
