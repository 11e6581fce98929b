# Flaky tests

## Problem

CI failed on a test that passes on an idle machine. Of 13 runs of `go test ./...` at 620ecd2 on 2 to 10 cores, some beside
other load, 7 failed, in six different tests. The aim was to remove each race without making a test less strict.

## Method

All numbers are from one AMD EPYC VM with 32 cores and a shared virtual disk. Besides whole runs, the test binaries
ran about 2,900 times in shuffled order, mostly with `GOMAXPROCS` 1, 2 or 8, in two ways:

- **Shared cores:** 3 to 16 processes on 2 to 4 cores.
- **Stalls:** the test and all its children got `SIGSTOP` at random, for up to 0.3 s or 0.7 s in the unit tests and up to 0.9 s in
  `test/integration`. The first seconds of a run are mostly stalled.

## Faults of the product

| Test | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `TestServerWithEmptyDiskIsRefilled` | A repair pass met a write in progress and sent the copy again. The log then had two entries, and the gauge counted 21 deficits for 20 objects. Every failure had 21 writes. | A pass counts and sends each object once. `TestObjectWithTwoLogEntriesIsOneDeficit` forces the case. | 7 of 640 failed | 0 of 640 |
| `TestFFmpegPublishes` | The server closed the socket after `FCUnpublish`. FFmpeg writes more, and reported a broken pipe. | The server reads for up to 5 s, until the client closes. `TestRTMPClientCanWriteAfterTheEndOfItsStream` forces the case. | 19 of 20 forced; 2 of 6 on shared cores | 0 of 20 forced; 0 of 10 |

## Faults of the tests

| Test | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| `TestBatchesShrinkOnASlowDiskButNotForASlowSync` | `synctest` fixes time but not the order of goroutines. The writer split the 40 puts anywhere. | `synctest.Wait` after each put. The test still fails without the probe. | 31 of 150 | 0 of 750 |
| `TestStreamLosesNoFrameWhenAnotherServerFails` | It required the second copy on the owner, but a put over 100 ms is hedged. | It starts channels until one has the placement that the fault needs. | 3 of the 13 whole runs | 0 of 22 |
| `TestCopiesOnFailingDiskAreReplaced` | After a hedge the third server had a copy, so fewer than 20 repairs were needed. | The third server counts as dead during the writes. | 8 of 13 with stalls | 0 of 48 |
| `TestDrainMovesEveryCopy`, `TestCorruptCopyIsReplaced` | A hedge may go to a draining server, and an object may have two log entries. | They check the hedge counter and the number of entries. | Found by reading | |
| Integration tests that publish | A server refuses new broadcasts for 2 s after a pause, as documented, and FFmpeg exited. | Publishers reconnect after this one refusal. | 6 of 8 with stalls | 0 of 26 for this cause |
| `TestWebhooksSurviveSlowReceiverAndCrash` | Without workers an event waits 7.5 s for a gap, of the 10 s that the first request hangs. | Two workers; the same steps take 0.6 s. | 4 of 28 with stalls | 0 of 10 |
| `TestSnapshotsAndCompaction` | One of 5,500 commits took over 3 s. | The conditional put is repeated. Every key is still required. | 1 of 5 on shared cores | Too few runs to tell |
| `TestChangingMembers` | A restart could not bind its address. A child that a parallel test is forking holds a copy of the listener until its `exec`. | `shutdown` before `close`. | Once; 14,023 failed binds in a loop of 20,000 beside forks | 0 in that loop |
| Edge: coalescing, paused origin | The mock origins share a process with the clients. If it is 1 s late, nginx repeats a request. | The tests count viewers, and allow backup attempts only after the healthy origin has timed out. Both still fail with a wrong configuration. | 6 of 6 with a forced delay of 1.2 s | 0 of 18 |
| Edge: dead origin | A Go test beside it got the closed port and answered 404. | The origins listen on 127.0.0.2. | Once | |

## Result

While and after these changes landed, `go test ./...` passed 5 of 5 runs on 2 cores, 7 of 7 on 4 and 9 of 10 on 8. The one
failure was `TestChangingMembers`; 5 of the runs came after its fix.

## Wrong guesses

- Starting all eight edges before any edge test begins aligned their bursts of requests: 16 of 23 runs failed on shared cores, against 8 of 24.
- The drain test waits for a longer playlist, which a sliding window need not give. It passed with a drain that was 9 s late, and is unchanged.

## What remains

Tests of real time limits fail on a machine that stops for long enough.

- With stalls, 5 of 26 runs of `test/integration` failed behind HAProxy. Mostly it had marked every server down. Once workers fell back to
  the servers' own addresses, and once `sparecast server drain` reported that a running server had stopped.
- The edge tests failed 15 of 24 runs on 2 cores that also ran four Go test binaries, and none of 24 on 2 cores of their own. CI runs them alone.
- `TestAcknowledgedPacketsReachALateReader` failed once in about 940 runs with stalls. The cause is unknown.

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

`make test` ran 20 times in a row on 2 cores of a machine with a load average of 10 to 77, each time on the latest commit, from abf0b7b on. A run took 375 to 438 s. Six failed:

| Runs | Test | Cause | Change |
| --- | --- | --- | --- |
| 1 | `TestNoResponseIsOlderThanAnEarlierOne` | Another socket took nginx's port after the probe. | The port stays bound. |
| 5 to 8 | `TestLogOfVersion1YieldsTheSamePlaylists` | Not flaky: an intended change of `BANDWIDTH`. | The expected value |
| 20 | `TestWorkerBehindForwardProxy` | HAProxy had every server down for half a second. | None |

`TestJobsOfOneSegmentShareOneFetchAndEncode` failed 4 of 30 runs by itself. A plan without any supply deferred all but the lowest rendition, so the first worker to return decoded twice.
Such a plan now defers nothing, and 200 runs passed. On five VMs with 2 vCPUs, one run each passed on its final build.

## Whole servers in virtual time

Three of 20 runs of `test/virtual` had failed at 5d09251, and no log was kept. A seed does not fix channel IDs or the order of goroutines.

| Test | Evidence | Verdict |
| --- | --- | --- |
| `TestDividedPoolLeavesADegradedPath` sometimes had no gap | 3 of 40 traced runs had none. In all three the server with the most workers owned none of the eight channels; the other 37 had 20 to 100 gaps. | The test was wrong. It now degrades the server that has published most, in one cluster instead of ten, and showed the bug in 100 of 100 runs. The bug is open. |
| `TestWrongWorkersAreRemoved` | **It did not fail again** in 589 traced runs, so the cause is inferred from the slowest ones. Four slow ones (43 to 46 s, of 58) each had a verifier without a verdict, which cost three of them 10 s or more, and three had an approval by the other wrong worker. In one, two checks missed approving each other by 83 ms. | [Two faults of the product](bugs/silent-verifier-delays-removal.md), each forced by a test. |

A tenth of the workers' lifetime was meant to provoke the failure, and did not in 160 runs: a verifier that leaves makes the workers that it approved due at once.
It did lengthen the tail. The slowest removal was 44.3 s, and 35.8 s in 80 runs with the timeout for silent verifiers.
Also excluded: the load tool's validity rules and the process's heap, which parallel tests share, but which reach no limit.

After these changes the package passed 19 of 20 runs. `TestPoolThatWasBrieflySmallSurvivesItsDelegate` had one gap in 160p30, and then passed about 1,270 repeats, and 530 of its pause alone.
The 400 with a timeline had no gap in 160p30 at all, and missed 720p60 only at the workers' pause. The cause is unknown; that assertion now names the seconds of the gaps.

After the overload changes, `test/virtual` ran about 43 times on successive commits, each test in its own process. Two tests of degraded paths failed once each, on early commits; their later causes are in `bugs/`.
Eight runs of the other packages, apart from the media tests and the simulator, had [one failure](bugs/log-lock-held-by-a-fork.md).

## Stalls and contention before release 0.4.0

CI failed in an SRT case that had passed 64 of 64 runs on an idle machine. The test binaries then ran shuffled on 6 cores of the same VM, mostly with `GOMAXPROCS=32` and their data on a tmpfs.
Each binary and its children got `SIGSTOP` at random, for up to 2 s unless the table says otherwise, and for a tenth to a half of the time.

| Test | Cause | Change | Failed before | After |
| --- | --- | --- | --- | --- |
| `TestStreamsWithoutFurtherIDRFramesGetAllRenditions` | Product: [acknowledged SRT packets were discarded](bugs/srt-read-queue-overflows-after-a-pause.md). | A larger read queue | 10 of 19 | 0 of 16 |
| Low-latency tests in `test/virtual` | Product: [too low a `BANDWIDTH`](bugs/peak-bitrate-counts-one-attempt.md). | The size of all parts | 4 of 1,056 cold starts, without stalls | 0 of 1,080 |
| `TestFlashesOfADetailedPictureAreShownAtAVeryLowBitrate` | Its source depended on x264's thread count, and so on the cores. | 8 threads. The other source shows [an open bug](bugs/flashes-lose-frames.md). | Every run on 1 or 2 cores | Passes on 2 and 6 |
| Successions of publishers in `internal/ingest` | The owner took a pause of the whole test for a publisher's silence. The SRT callers discarded packets after 1 s. | The owner's clock counts at most 1 s of a pause, and the callers discard nothing. | 6 failures in 15 runs | 2 in 50 |
| `TestShutdownOfACallerThatHearsNothingIsNoCleanEnd` | A pause restarts the period without answers. | It sends until that period has passed. A test in virtual time checks the 5 s. | 8 of 50 | 0 of 76 |
| Two tests of HAProxy's retries | Their clock counted the pauses, which delay HAProxy's timeouts. | A clock without pauses, with the same limits | 9 of 18, with stalls of 0.9 s | 0 of 33 |
| `TestPushPublishesStandardInput` | It allowed no request for refused input, but the timeline's prefetch races with the refusal. | It allows that `GET`, and no write. | 40 of 1,500, without stalls | 0 of 1,500 |
| The load tool's runs | Late timers made them invalid. | `--allow-lag`; violations still fail | 6 of 6 | 0 of 21, with stalls of 0.6 s |

**Contention is worse than stalls.** With a load average of up to 400 on the 6 cores, over 20 tests of `internal/cluster/etcd` failed in each of three runs, and 8 of `test/integration`, mostly by timeouts.
With about a core for each parallel test and stalls of 0.9 to 1.5 s, etcd passed 5 of 5 runs and the integration tests 3 of 4. The fourth ran beside six busy processes, and five tests failed.
So `make test` has three steps: the packages without real timeouts, then the three busy ones with real timeouts one at a time, then those that mostly wait. It also seeds the property tests, which passed 20,000 checks each with a random seed.

**Wrong guesses.** The SRT client's drop of late packets was not the cause in CI. An owner's clock that skipped every pause above 0.1 s made the successions no better (10 failures in 31 runs),
because a standby discards its media in real time. A constant-bitrate source from several threads of x264 had the same bytes in three runs.

**What remains.** A stall of about 1 s can fail `TestPausedOriginCostsABlockingReloadOneTimeout` (1 of 51 runs), since nginx then times out on healthy origins. One of about 2 s can fail the successions and the load tool's runs.
Timers on three of the cores were at most 0.18 s late in 80 minutes. One of about 2,850 cold starts in low latency, with a random scenario, had two gaps in the lowest rendition, and is not traced.
`TestLowLatencyViewersDoNotStallThroughSheddingAndItsEnd/large_workers` once had a gap in the lowest rendition at 47 s, and then passed 210 repeats. It is not traced either. It was the only failure in 2,649 runs of single tests of `test/virtual`.
About 138,000 further executions of the short tests, in separate processes, had none.

## An expected failure that passed by chance

`TestFilesOnSeveralServersKeepTheirOrderThroughAFailover` passed in 4 of 500 runs, which fails CI: the servers' retries can keep the order by chance. It now has four rounds instead of one.

## Open: viewers stall after publishers restart in low latency

`TestPartsKeepThePromisesWhenPublishersExit` failed in 11 of 69 runs on busy cores, with and without the [steps for links](link-steps.md), and in 2 of 49 at 70a3d63d.
Every failure is at 27 to 30 s, after the restart: mostly a stall of a few milliseconds, twice one of 0.6 s or more, and twice `part_late`. It is not traced.

## A gap at a cold start

`TestLowLatencyViewersDoNotStallThroughSheddingAndItsEnd/large_workers` had one gap in the lowest rendition, at second 4, in one of four whole runs of its package on a saturated machine.
It then passed 64 of 64 runs by itself. It failed 1 of 211 runs in release 0.4.0 too, and is still not traced.

## The metadata store on four cores

With `-parallel 32` on four cores, beside other load, two tests failed once each in five runs of `internal/cluster/etcd`. `TestClientConformsOverMutualTLS` had a list that took over 3 s, and in `TestGroupRestartsAlthoughASnapshotOutlastsTheLeaderlessTimeout` the member was stopped during its snapshot.
On two cores beside builds, the first failed in three of four runs, and the second in two of five.

- The second showed [a real bug](bugs/installing-leader-restarts-the-group.md). The first guess, reports that are 2.5 s late, was wrong. The test ends before a restart's reason is logged, so a patched build logged it earlier.
- The first is starvation. Its calls have no retry beyond their 3 s. In an instrumented failure, with 64 tests at once, a sleep of 50 ms took up to 1.9 s, while the term and the leader stayed the same and no member restarted.
- `TestEvictionReplacesOnlyAnAbsentMember` dereferenced a nil report when a poll found no leader. It now polls again.
- `TestLeaderLeavesTheVoteOfAMemberThatAnotherReaches` failed once, untraced.
- With over 100 tests at once on two cores, most timed out. Those that then missed a value had all failed to commit it: `commitUntilApplied` does not end its test.

## Two edges on one port

A case of `test/players/edge.test.js` failed once in CI. Its nginx had logged "Address already in use" and no request, so another case's edge had answered.
The concurrent cases each drew a free port and closed it before nginx started, and the kernel offered one twice. `findFreeAddress` now returns no port twice.
