# Review of changed tests

## Problem

A test that is replaced after a failure must be as strict as the original. This review read each changed or removed
line of the tests, scenarios, checker and report between 5ad7c24 and 8ee8bfb, the earlier changes to the registry's tests, and the
load tool's changes that affect a verdict. Its author was a model that had written none of them. It compared diffs and
promises; it did not test the tests with faulty servers. Renames and changed signatures are left out.

The ten given scenario files are byte-identical in `scenarios/`, and no scenario file was modified.

## Weaker than before

| Commit | Change | Verdict |
| --- | --- | --- |
| a514313 | The HAProxy test expects a small pool on one server, not a worker on a resumed server. | Stricter for a small pool, but rebalancing was no longer tested. **Restored** as `TestBalancerRebalancesADividedPool`, with the original assertions and 24 workers. |
| 3c8142c | `bench` drops a segment that is refused for overload, and keeps the attempt from the checker. | A refused segment was never saved, so no promise covers it. But a run could pass with less load than its scenario has. **Restored:** `bench` fails a run with refusals unless `--allow-refusals` is given. |
| 16acf73 | The audit's `freeze` rule exempts a span in which any shard changed its owner. | It exempted the channels of all other shards too, and the failure that it had found (11.2 s between appends) was real. **Restored**, and stricter: a graceful restart is no longer exempt. |
| 16acf73 | The audit's `shed-order` rule exempts a pair of channels if a higher-ranked one changed within their common span. | It exempted 6 to 9 s, where the promise exempts 2 s. A second rule (73fb644) exempts only 2 s around a change in any channel, but one flapping channel thereby hid an inversion of 56 s. **Restored:** the original rule runs beside it, and fails a correct cut line only if that flaps. |
| 24fcf8e, 9012607 | With `--external-faults` every failed probe is an outage, dated 2.5 s earlier after status 503. | A server that was merely slow excused its own late listings. **Restored:** a failed probe is no longer a fault. Another program declares its faults through `--fault-listen`, which records them like injected ones. |

## As strict

| Commit | Change | Reason |
| --- | --- | --- |
| bce2902 | The checker's join of jobs across parts is removed. | `bench` already sends worker events to the part that has the channel. The job rules and the allowances of 1 s and 500 ms are the same. |
| f931b9e | The audit's `monotonic` rule accepts an ended playlist after a ban. | A ban ends the broadcast (`docs/api.md`). Only spans that a ban may overlap are exempt. |
| 21736ca | Two seeds must give different viewers only if viewers have a random property. | They must now also give different channels or workers, in every scenario. |
| 4c80ef3 | The registry's deletion test waits for the watch. | A deletion has 2 s to reach other servers. `synctest.Wait` lets no time pass, so the test is still stricter than that. |
| fca5f4f | A partitioned registry is tested after one refresh. | Answers from an unconfirmed mirror are now a fault, which a new test checks. |
| 3183759 | The delayed first segment is sent on 20 channels. | The original assertions apply to the 4 that are sent during the pause. |
| eebdf6c | Connections above the limit. | Stricter: they must be closed, not left waiting. |
| 8734c21, 9bcfe18 | The audit reads back more segments and requires FFmpeg. One of two slow-link faults is slower. | Stricter. |
| 1ff20ad | Other expected shards after a quick restart. | An intended change of placement; the values are still exact. |
| 905e713, 1c89ab9 | Players: `missed-deadlines` no longer expects the middle rendition, and a shed entry counts beside a missed one. | `worker-killed` expects the middle rendition, and every player must now return to its best quality. |
| fb34e6d | The preroll test has shorter segments for long GOPs. | Preroll now has a bound on its duration, and the test stays within it. |
| 490a005, e9d6c2d | A scheduler test waits for `PriorityWait`; idle workers replace idle slots. | They follow the policy; the expected values are the same. |
| 4d59cbf, 5c2fd37, a958e63 | Tests of quarantine, read batching and SRT shutdown. | The first two were removed with their code. The last now sends 1,500 packets instead of one. |
| eaedcd3, 0f255fe | The report has two more totals. | No existing definition changed. |
| 2aea602, 829d785, c19b481 | The workload of the host slowdown measurement. | It is a measurement; figures from before and after are not comparable. |

## Changes since release 0.1.0

A second model, which had written none of them, read each changed or removed line of the tests, scenarios, checker and `bench`'s verdict from b138ea9 to dd4700a.
It confirms the repairs of 3c8142c, 16acf73 and 24fcf8e above. It tried `freeze` and `shed-order` on faulty histories, and judged the rest from the diffs.
The ten given scenarios and `TestBacklogAfterAnOutageLeavesTimeToReload` are unchanged.

| Change | Verdict |
| --- | --- |
| The audit's `freeze` | Stricter than the original: a standstill of 9 s is found during a graceful restart too, and is exempt only during a server's failure. |
| The audit's second `shed-order` rule | Alone it was weaker than the original, and stricter only for inversions of two segments. Both now run. The reviewer restored the original's logic and limits; nobody has checked that. Spans with a server fault are exempt in both. |
| The players' `drainSeconds` went from 22 to 30. | It gave every player 60 s instead of 52 s to return to its best quality. **Restored** to 52 s in 188ddd3. |
| Players may no longer go back after a reconnect; the audit has a 14th fault; `TestFalseClaimsDoNotDistortShedding` has three seeds and allows no 160p30 gap; `bench` is invalid above 10% steal; `TestPausedServerDoesNotHideAListing` allows no recorded outage; the metadata tests require a current confirmation | Stricter. An audit seed now gives another order of the faults. |
| The checker splits `source_unread` and `object_unread` from `source_lost` and `object_missing`. | As strict: the conditions are the same, and each is a violation. Only `test/overload` tolerates the new kinds, under loads beyond the promises' assumptions. |
| `test/faults` allows refusals in `bench`. | As before: the long set still requires 0, and the short set never did. |
| `bench` omits the failed attempts of a first segment that it drops after a refusal. | As strict, except with `--allow-refusals`: if such an attempt was saved after all, its listing is not timed from it. |
| `TestDeadlineFollowsThePreviousAppend` expects 5.75 s instead of 7.5 s for a late source. | An intended change, within the promised "at most 8 s". The value is exact. |
| The processor tests expect a floor of 1 instead of 2. | An intended change. The values are exact, and 64 processors are still required within four samples. |
| `TestWriteQueueRaisesTheLevelsInOrder` follows the threshold of 250 ms. | It now requires that a minute at 200 ms has no effect. One step is shorter, so it accepts an overload after 5 to 8 samples instead of 7 or 8, which is slightly weaker. |
| Saturation needs two servers; the native player's playlists lack `CAN-BLOCK-RELOAD`; `push` first sends a GET. | Intended changes, with exact expectations. |

## After the second check

A third model, which had written none of these, read them.

| Commit | Change | Verdict |
| --- | --- | --- |
| dd4700a | The original `shed-order` rule runs beside the new one. | At least as strict as the original. |
| c919dfb | GStreamer's picture height comes from the sink's caps event. | The test was wrong: it recorded height 0 for a viewer whose log shows 216. As strict; the other 39 recordings give the same heights. |
| 0df1247, 6c5fa20 | Admission's thresholds. | The test had lost the exact lengths of saturation and of the refusal of hedges. **Restored** as the reviewer proposed. |
| 4815bd5, read by a fourth model | Steal above 10% invalidates only a run with violations. | **Weaker than 85e95a5, as strict as release 0.1.0.** Two functional tests of `bench` had failed with no violation on a host with 18% of steal. The limits on timer lag still apply to every run. |

## Changes since release 0.2.0

Another model, which had written none of them, read each changed or removed line of the tests from 40a9a18 to c251c7f.
No test was removed, and no assertion is weaker. The existing scenarios, the checker and `bench`'s verdict are unchanged.

| Change | Verdict |
| --- | --- |
| Four deadline tests, `TestLatencyRisesWhileNothingCompletes`, `TestBatchesShrinkOnASlowDiskButNotForASlowSync` and `BenchmarkEncode` moved to other files. Tests of `origin`, `replica`, `metadata`, `monotonic` and the audit follow renames. | As strict: the inputs and expectations are the same. `writelatency.SlowPut` is the same 50 ms. |
| `TestBrokenStreamIsRetriedSoonAndAFailedOwnerRarely` uses running managers instead of a stub view. `echoRemotely` has a manager. | As strict: the four attempt times are still exact. |
| `test/faults` and `test/overload` share `test/loadrun`. | As strict: the scenarios, payload scales, durations and assertions are the same. A server's exit still fails the load in `test/overload`. A failure there prints 20 kB of each log instead of 5 kB. |
| The ingest harness passes each connection to its handler, as the server does. | As strict, and closer to the product. |
| `testenv.RunProgram` replaces three functions. | As strict in CI. Elsewhere a missing `tar`, `cp` or `go` now skips the test instead of failing it. |
| The simulator's workers report the jobs that they hold. | It follows the dispatcher. No limit of the simulator's tests changed. |
| The audit has the rule `restart-gap`. | Stricter. Its self-check has histories on both sides of the rule. |
| `TestCallIsAnsweredAsSoonAsTheShardIsLoaded` is new. | It had one shard, and so missed that a request waited for every shard of a claim; see [the third check](independent-check.md#the-third-check). |
| It became `TestCallIsAnsweredAsSoonAsItsShardIsLoaded`. The routing fixture has two shards, and stops the first manager after its claims. | Stricter: both waits are exact. The other tests read only the ownership, and expect the same. |
| `BenchmarkFillAndOpen` queues 32,768 small objects instead of 4,096. | It is a measurement; figures from before and after are not comparable. |

The reviewer made two changes to the audit, which nobody else has checked. It has six more faults, so a seed gives another order.
`rendition-late` no longer allows 16 s during a graceful restart, because the promise allows a delay only for a failure.

`TestFailuresOfTheDelegate` was added after the third check. It changes no other test, and two of its five cases fail.

`TestOverloadedServerGivesUpAllButTheLowestRendition` read the worker's uploads as soon as the server had the result, and failed when the answer had not arrived yet. It now waits for the first, and then expects exactly one, as before.

## Metadata, for format version 2

| Change | Reason |
| --- | --- |
| `TestSnapshotsAndCompaction` makes 200 commits with a short retained log instead of 5,500, repeats calls that time out, and checks that a snapshot arrived and suffices alone. | With 32 copies on one core, 29 failed because the commits took over a minute; now none does. A compaction that timed out was also never repeated, which is fixed. |
| `TestChangingMembers` no longer calls `RemoveMember`, and `TestLearnerWithStaleLeaderDoesNotBlockRecovery` no longer calls `isLeaderless`. | Both are gone. A member loses its vote without a request, and a majority may stop for a recovery. |
| `TestClusterRestartsWithOneDamagedDisk` and `TestClusterRestartsWithTornLogs` first wait for a checkpoint. | The files that they damage exist only then. |
| `TestIncompatibleWorkerSaysWhatToUpgrade` expects a worker that is newer than the server to keep trying. | It exited, so the first upgraded server had no workers: viewers stalled for 20 s in `TestRollingUpgrade`, and now for none. |
| `TestDecodeAcceptsOnlyTheWholeMessage` expects a higher version to be refused, instead of any other. | Earlier versions are read. |

## Input repair

| Change | Why |
| --- | --- |
| A jump inside a GOP keeps its frames; open GOPs, and frames before a sequence header or an SPS, are no longer refused at once. | The expected results changed. New tests decode each of these inputs. |
| `compareFrames` expects each PTS 80 ms later relative to its DTS. | Renditions need that lead for B-frames. The tolerance is the same. |
| The SRT aligner's test moved to the demuxer, which now resynchronizes. | Same losses, same expected frame count. |
| Synthetic test frames have a valid `first_mb_in_slice` and an invalid slice type. | Frames are now found, and ordered, by their slice headers. |
| The version 1 playlist comparison ignores `NAME`; a rendition above the source is described as `not_applicable`. | Both are new. Media playlists are still compared exactly. |

## Bundles and slices

The scheduler's rules changed, and these tests with them.

| Test | Change |
| --- | --- |
| `scheduler`: order by rendition, affinity, slowest comfortable worker, bursts, cancelled releases | Removed with their mechanisms. `bundle_test.go` tests their successors; `shard` bounds a burst. |
| `TestConcurrentLateAttemptsReduceTheSlotsAndTheSpeedOnce` | The abort comes earlier, so the one step is between a half and a quarter, not exactly a quarter. |
| `TestNoticeFinishesJobThatFits` | The successor joins first, because a worker under notice now takes any job that fits while no other has room. |
| `dispatch`: substitutes, local runs after a failed delegation | Replaced by `TestControllersServerRunsTheJobsOfAServerWithoutWorkersOrDelegate`. |
| `worker`: a slot is reserved for an attempt without input | The rule is gone: nearly every bundle has the lowest rendition, which was exempt. |
| `shedding`: pool and move fixtures | Their workers have 64 slots, so that they stay outside the new rule for pools of few slots. |
| `test/virtual`: the default load | Four workers per channel instead of three, so that the default pool is still divided. |
| In `TestRollingUpgrade`, the viewers join after 14 s instead of with the first segment. It still allows no stall. | Viewers who started on release 0.2.3 with one segment stalled for 8 to 39 s in total in the test, and for 37 s in a control run without any upgrade. The later listing of renditions adds one append interval of up to 7.7 s per channel. |
| `startServer` in package `etcd` accepts that `Start` succeeds with an expired context. | It does if a leader is known by then, which happened on a busy machine. |

## Independent review for release 0.3.0

A model that had written none of them read each removed or changed line of the tests, the checker, and the load tool's clients and report since 90693ca. That includes the three sections above.
No existing scenario file changed. Renames, signatures and moves into virtual time with the same assertions are left out. It tried the rows marked "mutation" on a faulty product, and judged the rest from the diffs.

| Weaker than before | Verdict |
| --- | --- |
| The checker could not tell that a listed result had been refused, if it came in slices: they have no hash, and status 202 counted as unknown. | **Restored.** Mutation: the server answers 410 to the last slice and lists the result. `TestSmallPoolLosesItsServer` passed with that, and now has over 1,300 `object_wrong`. |
| A worker recorded the server's checksum instead of its own, so the checker compared the server with itself. | **Restored** for whole results. A joined result has only the server's checksum, so the audit now requires equal bytes from equal jobs. Mutation: a join flips one bit, and the audit reports `determinism`. |
| `TestFailuresOfTheDelegate` was removed for a test in virtual time. | That one injects each fault once, not for three minutes, and has no real etcd. It passed with 24 seeds. The original is **restored** beside it, and [one of its ten cases failed](independent-check.md#the-sixth-check). |
| `TestOneFault` dropped its faults of a follower, to shorten `make test`. | **Restored** for an even `-first-seed`. All 13 pass. |
| The audit still allowed 8 s for a rendition and between appends, and its self-check failed. | **Tightened** to the deadline and 6 s, each plus 0.5 s. |

| Follows a changed promise | Verdict |
| --- | --- |
| `result_delayed` starts 4.7 s after the save, and its test delays by 3.5 s instead of 2 s. | Promise 3 allows a fixed offset. The checker cannot see the extension, so it allows 1 s too much with fast workers; the audit does not. |
| `window_short` accepts a window that follows an ended playlist. | Intended. `ended_appended` is new, and `playlist_stale` now covers the end tag of renditions too. |
| The tests of the six deadline rules and of the grace after a failure are gone. | So are the rules. The property test is stricter: 6 s between appends, no early entry, and random source times. `TestSuccessorKeepsTheListingTimes` replaces the handover tests with exact times. |
| Modelled viewers sit through reconnects, where the wait is no stall, and start 0.2 s after their first segment. | They left at each reconnect before, so no counted stall is lost. The 0.2 s forgives stalls that short, but viewers now join at once instead of after three segments. `TestRollingUpgrade` keeps the later join, because 0.2.3 does not hold its playlists. |
| The tests of the write gate, rationed hedges, slow heartbeats, isolated delegates, substitutes and the HTTP/1 listener are gone. | So is their code. `test/virtual/health_test.go` has the same cases for slow servers. A slow server now drains in a saturated cluster too, which reverses one test by design. |
| The reconnect loop takes 4 s a broadcast instead of 0.25 s, and the burst test has short segments. | The old workloads exceed the new limit on a channel's media rate. The assertions are the same. |
| Pools in the balancer's and the shedding tests have more slots. | They would otherwise be small pools under the new rule. The expected values are the same. |
| The governor's times, the aligned playlists' end, refused inputs, texts and page limits | Intended, with exact expectations. |
| `TestSnapshotsAndCompaction` | Fewer commits, but it now proves that a snapshot was sent and suffices. |
| `TestConcurrentLateAttemptsReduceTheSlotsAndTheSpeedOnce` has a range. | Two steps would still fall outside it. |
| `TestHostSlowdown` | It was a measurement, and is now in `benchmarks/workers`. |
| The players' `worker-killed` takes the expected fallback from the playlist. | A suspended bundle holds several renditions. The audit checks the choice of the fallback. |
| The new scenarios `peak-endurance` and `real-bytes` were changed to start their channels over half a minute. | An easier start than in their first runs, so they say nothing about a mass start. `mass-restart` covers that. |
| Jobs are given up at 250 ms of write latency instead of 500 ms. | Intended, with exact expectations. |
| `TestAccusationBeginsOnlyWhileTheOtherLinksAreClean` has a lossy link instead of a stalled one. | The reviewer's own change, with [its fix](independent-check.md#the-sixth-check). The limit of 10 s is the same, and a new test has the stalled link. |
| The edge's cache test counts requests per origin. | Stricter for playlists: one instead of up to four. |

## The FFmpeg encoder

| Change | Why |
| --- | --- |
| `requireSameTransport` compares each PTS by presentation order, and requires DTS <= PTS. | Renditions have B-frames. The expected timestamps are the same. |
| B-frames from `--ffmpeg-output-args` are refused by an encode of a source without a DTS lead, not at the start. | They are valid where the source's timestamps allow them. |
| Ingest's rendition test expects two frames for each interlaced one in a field-rate output. | The rendition has all the motion. |
| `TestOpaqueSegments` expects a keyframe after 2 s. | Slices need one. |

## Final runs

| Change | Why |
| --- | --- |
| The watch page's `pause` case pauses for 125 s instead of 120 s. | It expects "2:00" to "2:09 behind live", and 120 s is the edge of that range. The change followed a failure. |
| `TestRollingRestartAndReplacement` has 34 channels and 102 workers instead of 16 and 48. | It expects an added server to get workers, and a pool below 80 now may stay on its delegate. The assertions are the same. The change followed a failure. |

## The discarded branch

This section describes [code that was not merged](discarded-branch.md); "now" means on that branch.

A model that had written none of them read the branch's changed tests. Most were as strict as before. These were weaker:

| Change | Verdict |
| --- | --- |
| `TestAudioTrackSurvivesAReconnectWithoutIt` no longer required that `push` continues the previous sample rate. | [The old test is back](bugs/push-changes-silent-format.md). |
| `TestNoRenditionOutranksTheSource` let a rendition's limit exceed a source below 230 kbit/s, after a failure. | By design: the old limits ruined the picture. |
| `FuzzAccessUnits` skipped an input with a start code after its first slice, after a failure. | An RTMP message with two frames reached that call. The input was restored, and got a test. |
| `TestRandomPublishersStayInSync` ran 10 seeds of 29 cases instead of 20 of 12. | One of the dropped seeds [failed later](bugs/still-start.md), so it has 20 again. |
| The player case `dropped-frames` lost its input of 3 in every 23 frames, after a failure. | Restored as `dropped-last-frames`, with limits of 0.7 s per interruption and 1.5 s in all, which the manual states. |
| `TestSlowServerEndsBlockingReloads` lost its check of status 503. | Restored. |
| The load tool's viewer gave up on a playlist after 2 s instead of 10 s, after a stall. | Within the guarantees' assumptions, but it holds only behind a cache with that timeout. |
| Two tests of the cut line accepted that the first return of capacity, and a larger second gain, are followed. | By design: [one detector of swings](shedding.md#one-detector-of-swings) replaced the caution. |

## Release 0.3.1

| Test | Why it failed | Change |
| --- | --- | --- |
| The players' `shed` cases | They wait for shedding beside two workers, which have 8 s for 7.5 s of work. Release 0.3.0 shed there, after missed deadlines. This one published all renditions in three of five runs, with 0, 2 and 8 missed deadlines. | Their jobs take 2.9 s, so that the shortfall is real. |
| The audit's `TestVideo` | An interrupted `push` now saves what it has read, which can end between a picture and its B-frames. | The encoder ends the stream. An integration test sends the signal. |
| The dashboard's `shards.test.js` | A second voter's drain is now refused. | A member with `metadata_only` keeps the quorum. |

## Changes since f40ed0a

A model that had written none of them read each changed or removed line of the tests and the checker up to d2af2c3, and judged them from the diffs.
Nobody else has read its repairs. Former expected failures assert the same or more, except as listed.

| Change | Verdict |
| --- | --- |
| `TestRollingUpgrade` from 0.2.3 ignores `append_late` until the last restart. | Stricter than before, but weaker than the promise, which is a known issue. A result lists only 20 violations of a kind, so early ones could hide later ones. **Tightened:** the counts must agree. |
| `TestQuarantinedWorkerPublishesNothingUnderANewName` no longer waited for the session. | As strict: the server has no other worker, so the job waits for this one. |
| d47451f: a late status 200 needs an upload that was in time. | Stricter, but a refused upload counted. **Tightened**, with a history that had passed. Any status 200 still passes once the checker has forgotten the segment. |
| `TestPauseBesideACongestedServerMakesNoSourceLate` has a virtual cluster instead of stubs. | The stubs could not show a fix in the server. The limit is 3 s instead of 8 s, but writes are faster than the stubs' 2.5 s, and the paused server is drained first. |
| `TestUpgradeToVersion2ChangesOnlyLaterSegments` expects half of the offset first. | The old value broke the 6 s between appends. The values are exact. |
| The etcd model lets a slow disk lead unless another is four times as fast. | That is the rule of `etcd/leadership.go`. |

## After 5aff1fd

Another model, which had written none of them, read the changes from 5aff1fd to f238515. None is weaker than at f40ed0a, and two are weaker than just before.

| Change | Verdict |
| --- | --- |
| `result_late` accepts a late 200 after a timely slice with an unknown outcome. | The rule of d47451f was wrong, and failed `TestFailuresOfTheDelegate`: a trace showed slices that were joined in time, and then the same bytes whole. The rule does not compare the workers. |
| The balancer's retry of a playlist may take 7 s instead of 5 s. | Its timeout rose from 2 s to 5 s. The reader proposed 6.5 s, and 4 s instead of 3 s for the ordinary reload. Both keep a margin of 2 s for busy cores. |

## After 787aba8

A model that had written none of them read the changed and removed lines of the tests up to 19d868c.
It ran the seven former expected failures against the product code of 787aba8, where each fails for its bug's reason. Nobody else has read its one repair.

| Change | Verdict |
| --- | --- |
| `TestLongVideoGapWithBFramesCountsInOneNumberedSegment` uploads three inputs, and allowed 100 ms instead of 10 ms. | Broader, but **weaker**. **Tightened** to 10 ms for all six durations and six DTS intervals, around derived values. Two durations, including the original case, equal their audio and exceed the DTS interval by 53 ms: they are decided before the next DTS is known. 787aba8 is off by 2.6 s. |
| `TestInputThatArrivesSlowlyIsRead` is unchanged, but `replicatest` now throttles in packets of 16 KiB. | The test needs that: with one delay per write it still fails. That link was silent and then delivered everything, like a paused peer. The rate is the same, 787aba8 fails with either link, and the file's three older tests pass with either. |
| `TestRenditionsKeepTheFramesBeforeALoss` has a source of constant bitrate. | The same loss and limit. 787aba8 is off by 10, where 4 is allowed. |
| `TestGapsInConsecutiveIntraRefreshesFitThePrerollLimit` uses the owner's own limit, two protocols and a larger picture. | Stricter: it also compares the media and the renditions. 787aba8 needs 23 s of preroll. |
| `TestFramesDroppedAtASegmentsEndLeaveNoLongDTSStep`, `TestFlashesJustAboveTheQuantizerLimitAreShown`, `TestViewerOfTheSourceHasAReserveAfterALongReconnect` | The same case and limit. The first two have further cases. |
| The audit lets `aligned.m3u8` list a backlog up to 18 s late. | **Weaker**, as is the promise: in 0.3.0 it always ended at the newest segment of all renditions. 8fa048f gave that up to keep Chromium playing. Up to three entries in 2.25 segment durations are checked as before. Judged from the diff. The rule was later [made exact](bugs/chromium-skips-backlog.md). |
| The balancer's tests run two threads, and their origins also accept HTTP/2. Other tests share extracted functions. | No assertion changed. |

## After 7cc7ae7

Models that had written none of them read these changes. Nobody else has read the additions that followed.

| Change | Verdict |
| --- | --- |
| With a crash, `TestSuccessorKeepsTheListingTimes` times a higher rendition, because a [missing lowest one now waits](bugs/takeover-outlasts-deadline.md). | Slightly **weaker**: a longer and a shorter grace passed. The two crash times that the reader proposed were added to the new test. |
| Virtual clusters replace the unit tests of [disk admission](bugs/one-full-disk-refuses-starts.md). | Stricter overall. The assertion on the time between refused writes has no successor. |
| The audit's `native-stale` derives each entry's own limit (29c702c). | The original limit outside a backlog. Accepted with two gaps: any earlier native request permits pacing, and an entry that is over 3 s late excuses its third successor by the excess. |
| `TestLongVideoGapWithBFramesCountsInOneNumberedSegment` pins derived values within 10 ms (8fdbe45). | Tighter than 54 ms, but still **weaker** than its first version: it accepts a duration that exceeds its DTS interval by 53 ms. |

## Release 0.4.0

A reading by a second model, which had written none of the changes, of the tests, harnesses and checkers from 5d09251 to 403fd8a. No scenario file and no rule of the checker changed, and the move of code lost no test.
It judged from the diffs, except where a run is named. Nobody else has read its repairs, which exposed no bug.

### Restored

| Test | What had been lost |
| --- | --- |
| The segmenter's stall models, `TestValidStreamsKeepEveryFrameAndItsTime` | Tracks now time out in real time, but the models' clock stood still. They run in real time too. Audio that is held for 1.8 to 5 s lost no more than in 0.3.1, in 72 cases. |
| `requireSameMedia`, `TestSoundAndPictureStayTogether`, `TestValidStreamsKeepEveryFrameAndItsTime` | They ignored repeated pictures in every stream. A video without gaps must have none. |
| `TestRandomPublishersStayInSync` | With 2.1 s of tolerance, a small jump of the video could hardly fail. The error must lie between the repaired and the followed value, within the original 0.2 s. |
| `TestForwardJumpOfOneTrackIsFollowedWithAWarning` | SRT, the order of the pictures and the count of discontinuities. |
| The case "audio clock pauses" | It was deleted. `TestAudioClockThatPausesIsFollowed` tests the new contract. |
| `TestVideoGapsDoNotCountTowardsTheIntraRefreshLimit` | The limit of 15 s had become 19 s, and a stated preroll of 0 passed. |
| `TestSoundOfALongPauseIsKept`, `TestRenditionsOfVeryLongBFrameRuns` | The inputs of the expected failures. |
| `TestDividedPoolLeavesADegradedPath` | Nine of the ten runs that a fix must pass. |

### Weaker than before

| Test | Why it stays so |
| --- | --- |
| `TestCleanlyEndedStreamIsSavedBeforeItsSuccessorOnAnotherServer` | The expected failure required the unsaved end to outlast a partition of 4 s. That now expects 410, because a standby wins after 2 s. The new case of 1.2 s fails on 0.3.1. |
| `TestRollingUpgrade`, `TestVideoPlaysAfterARollingUpgrade`, and the deleted tests of writing formats 1 and 2 | They skip 0.2.3, as planned, but also 0.3.0, which is a further break. Both releases are tested with a stopped cluster, and for the refusal. |
| `TestRequestOfUnknownAgeStartsNoBroadcast`, `TestFirstSegmentOnAConnectionFromBeforeAnOutageIsRefusedOnce` | Deleted with the pause detector. A request that was abandoned at a paused server evicts nobody, but can now start a short broadcast on an idle channel. No test shows that. |
| `TestRandomPublishersStayInSync` | Invalid input only. In still periods, a step back of up to 10 s may be followed, and a jump of the video alone may leave 2.1 s instead of 0.2 s. |
| The tests of a forward jump of one track, `TestAudioBurstAfterACaptureStallIsKeptAtItsTimestamps`, `TestShortVideoGapBeforeANumberedSegmentIsReported` | They test the input contract instead of a repair. A video jump of over 1 s inside a run of B-frames also leaves the PTS of two pictures exchanged, as sent. |
| `TestAbandonedWriteUndoesNoLaterWrite` | Late unconditional writes may apply: the named break. |
| `TestMemberDiesBeforeAStoppingOneHasGivenUpItsVote`, `TestNoStepOfAPlannedRestartHasProof`, a row each of `TestDocumentedRecoveries` and `TestRecoveryWithoutAMemberNeedsProof` | Three members need an operator after a death during a planned restart: the named break. |
| `TestNoRenditionOutranksTheSource`, `TestLogOfVersion1YieldsTheSamePlaylists` | A source may declare 6 Mbit/s instead of its measured bitrate, which is the fix for a still intro. |
| `TestRevocationOutlastsTheLossOfAllDisks`, `TestMovedServerRestartsBesideItsOldMachine` | Their setups changed: the emptied server has the recorded revocations, and the move precedes the old machine's start. The original setups cannot be told from a new installation and from a move. |
| `TestServerWithThePeerURLOfAnotherIsReportedAsSlow` | It waits for 1 s of the state instead of one sample, after 12 failures in 20 runs. The sample had matched an accusation of the stopped process. The assertions are the same. |
| `FuzzValidateAndJoin` | It joins only valid parts, as a server does, and accepts an oversized whole. Its seeds still reach the join. |
| The load tool, the audit's takeover pattern, most integration tests and the players | The first two always send `takeover=true`, and the others have no origin secret: named breaks. `standby_test.go` and `TestSiteLifecycle` cover the other settings. |

`TestCompletedWriteWithdrawsItsQueuedPut` runs in virtual time, with the same assertions. The other deleted tests belong to deleted mechanisms. The other former expected failures assert the same or more, except that a resumption inside a GOP is now refused instead of decoded.

A further reading by a second model covered the changes after 10fc85b. The audit's checker now requires that a ban hides earlier segments for good, and excuses no other 410; the reading tightened three of its rules.
`TestRandomPublishersStayInSync` stays weaker in one more case: where the audio's latency takes a forward video jump beyond 10 s, it accepts any error up to about 1.3 s. With `-seeds 100`, its bound on the error's sign fails for 7 seeds of "video jumps, variable frame rate", with errors of up to 1.9 s, which is within the video's gap.

## After 1de5603

A model that had written none of them read the changed and removed lines of the tests, harnesses, checker, report, load tool and simulator up to d98dcb5. It judged from the diffs, except where a run is named. Nobody else has read its repairs.
No scenario file changed. The checker and the report only gained rules and figures for parts. The simulator dates a source from its upload, which is stricter.

### Restored

| Test | What had been lost |
| --- | --- |
| `TestRandomPublishersStayInSync` | The margin of 0.2 s for a jump of the video alone. The 20 default seeds pass it, and have it again. |
| `TestDistantServersNoticeAFailedLinkAtItsFirstUse` | The limit of 1.5 s had become 1.7 s. Before the relays returned, it passed 500 of 500 runs at 1.5 s, and 110 of 150 at 1.45 s. |
| `TestLinkThatDropsOnlyLargePacketsFails` | A neighbor's failed link must be found without a late request. |
| `TestLargeGOPOutlastsAStillScreen` | The input of the expected failure, 20 MiB in 200 frames. It passes. |
| `make smoke` | `bench` now fetches from a segment's holder by default, which spares the reads between servers. The fault, overload and virtual tests never did. |

### Kept as expected failures

| Test | What had changed |
| --- | --- |
| `TestRenditionsOfADividedBFrameRunKeepTheirLumaAtALowBitrate` | The test's input was padded to 200 kbit/s after it failed. The original input shows a [regression](bugs/still-picture-at-low-bitrate.md). |
| `TestStillScreenInsideARunOfBFramesShowsNoLaterPicture` | It has the inputs of one ordinary test and three expected failures, all of which fail. Their successors let [two lookahead frames](still-b-frames.md) move, and compare decoded pictures only in the middle of each frame interval. |
| `TestValidStreamsKeepTheTimeOfLookaheadFrames` | `TestValidStreamsKeepEveryFrameAndItsTime` now lets such a frame move in a run of over 4 s, if a copy has its PTS. This is its original assertion. |
| `TestSoundBeforeALongDropoutIsKept` | It had become a test that allows the loss of 0.4 s. The loss is unchanged. |

### Weaker than before

| Test | Why it stays so |
| --- | --- |
| `TestDividedPoolLeavesADegradedPath`, `TestSmallPoolWithAFullLinkKeepsTheLowestRendition` | They run once, where a fix had to pass 10 and 8 runs. The first failed 1 of 50 runs at b1fa34d, and none of 50 after the fixes up to aa01b61. The second passed 200 of 200 at b1fa34d. The loops stay out, because they would multiply any rare failure. |
| `TestDistantServersNoticeAFailedLinkAtItsFirstUse`, the distant case of `TestLinkThatDropsOnlyLargePacketsFails` | A distant link is probed only after unanswered traffic, so the 1.5 s count from its first use instead of its failure. The other tests of a failed link returned with the relays, with their original assertions. |
| The audit's `interruptHandover` | A server has 6 minutes instead of 30 s to regain its shards, because its weight returns gradually. The audit was not run with either limit. |
| `TestRandomPublishersStayInSync` | From seed 20 on, the margin for a video jump of over 10 s at a variable frame rate grows by the adjacent gap. Without that, 7 of 100 seeds fail, as before. |
| `requireSameMedia`, `requirePresentationOrder` | A lookahead frame counts at the PTS of its copy, if that is over 0.9 s later. A video without gaps must still have no added frame. |
| `TestClockErrsTowardThePast` | The revision may lag by three heartbeats, since a server no longer receives the others'. The equality failed 30 of 30 runs. The bounds on the times are the same. |
| `TestOverloadedServerDoesNotAttractTheOthersWorkers`, `TestWorkersMoveToTheOnlyServerThatMissesDeadlines` | Removed with the demand weights: a server that misses deadlines gets no further workers. |
| `TestServerWithoutWorkersGetsASchedulerAndOneWorkerAtOnce` | Such a server gets one worker and another server's scheduler at once, instead of its whole share. |
| `TestLineFollowsSaturatedServersButNotOneThatGivesShardsAway` | One saturated server moves no line only if its weight is lower. Another test demands the opposite for equal weights. |
| `TestLoadKeepsItsProcessorsLongerThanAPeak`, `TestAccusationLastsLongerAfterEachRelapse`, `TestOnlyTheFirstAccusedServersAreSlow` | They test new policies with exact values: a single peak keeps processors for 1 s, a backoff resets a minute later, and a tenth of the servers may be slow. |

`TestSmallPoolLeavesADegradedPath` is stricter, and passed 50 of 50 runs. `TestSourcesAreTimelyAfterACrashBesideASmallDisk` has a new workload, and its original remains an expected failure under another name, as does HAProxy's part of the interrupted segment.
`startPublishers` also accepts a refusal for `write_rate`, which only one new test can cause. The other former expected failures have the same workloads and limits.

## After 7bf5519

A second reader, a model that wrote none of the changes, went through every changed line of the existing tests, test models and checker rules. Renamed parameters, and expected failures that now pass unchanged, are not listed.

### Strictness was lost, and is restored

| Test | What was lost | Now |
| --- | --- | --- |
| Checker | Parts in a rendition were a violation. With the new contract, none was reported even if the source had no parts. | `entry_mismatch` (`TestRenditionHasNoPartsOfASourceWithoutThem`) |
| `TestLargeGOPOutlastsAStillScreen`, `TestGOPLargerThanASegmentOutlastsAStillScreen` | The GOPs of 20 and 40 MiB | Both are back, and pass the stricter check. |
| `TestOneShortStillScreenLeavesPlayableSteps` | The last 8 positions of the test that it replaced | Back, and pass |
| `TestStillScreenAmongLeadingPicturesShowsItsOwnPicture` | The gap of the former expected failure | Back, and passes |
| `TestStreamStartsWithAKeyframeAtAnyFrame` | Every stream without `FollowsKeyframes` | `TestStreamThatDoesNotFollowTheSourcesKeyframesHasOneEachSecond` |
| `nettest`: a receiver's link is reserved when a packet is sent | Nothing if only one end has a rate, as in the faults of one link. Otherwise a packet passes both links at once, and a receiver can exceed its rate by one queue (300 ms). No test held the model. | Accepted: the old model let one sender's queue delay the packets of others. `TestSendersShareTheRateOfTheirReceiver`, `TestQueueOfOneSenderDelaysNoPacketOfAnother` |

### A new contract, checked as strictly

| Test | Contract |
| --- | --- |
| `TestWindowKeepsItsLadderThroughAReconnectAndAChangeOfOwner` | A ladder belongs to a window, not to a broadcast. |
| `TestBroadcastFromBeforeTheUpgradeGetsASession` | A window that release 0.3 opened follows the configuration, as it did there. |
| `TestVariantsAdvanceTogetherAtTheLastResultOrTheDeadline` | The deadlines of [parts](parts.md); each is still checked to one commit. |
| `TestPlayersWaitForAStartBuffer`, `TestHeldSourceIsServedWithin8SecondsOfItsSave` | The source as a variant stays near the renditions. Its own playlist keeps its times, or answers earlier. |
| `TestHintedPartIsServedOnceItIsCommittedAndHiddenByABan` | Renditions have parts. |
| `TestLargeSourceRunsOnlyInSpareMemory` | A 4K source is refused or waits for spare memory. It still does not fit one slot. |
| `TestBothProgramsEncodeTheSameBytes` | Only with FFmpeg's scaler. `TestOwnScalerMatchesTheFilter` bounds the other's difference. |
| `TestCostsAreLearnedByPictureSize` | Costs are keyed by size, with the same limits. |
| `TestBackupRestoresRecordingsIntoAnotherCluster` | Recordings need the backup's stream key. The second reader made this change, which only adds a case. |
| `test/players/watch.test.js` | The page has a timeline, and a change of quality keeps the position. The limits are the same. |
| Checker: `window_short` | Not after an outdated segment, as the architecture states. The checker does not know `reconnect_window` and assumes 12 s, so with the default it excuses a short window 18 s early. |
| Checker: segments with parts in every variant | The rules for fallbacks and content apply to each part, and a segment must equal its parts. |
| `TestPartsKeepThePromisesWhenPublishersExit` | Its pool was too slow for streams, and passed because viewers fell back to the source's own playlist. They now stay on the variants, and the pool has 12 workers with four slots. The limits are the same. |
| `TestLatencyModeAppliesFromTheNextPlaylists`, `TestFit`, `TestDiskThatIsFullAtTheStartLimitsNoAdmission` | A window keeps its latency mode, every source gets the lowest rendition, and a tiny disk is reported as full. Each has exact values. |

### Weaker than before

| Test | Why it stays |
| --- | --- |
| The load tool's `markOwnedChannels` | With low latency, a lowest gap is also excused if the owner has no workers and a server with workers fails: those rejoin later than a part's deadline. The manual did not say so, and now does. Stalls and standard channels are judged as before. |
| `TestPartsKeepThePromisesWhenPublishersExit` | Its 48 workers of one slot cannot stream, so the channels would play in standard mode. It has 12 of four slots. |
| `TestExpiryContinuesAfterARestartOfAllServers` | Two more segments may stay, only after a balancing takeover, which the architecture states. |
| `TestSeaweedFS` | It repeats failed requests, and accepts any error for a wrong secret. The other buckets pass the same contract without repetitions. |
| `TestHintedPartIsServedOnceItIsCommittedAndHiddenByABan` | It waits for the rendition's part, which now has a job and so a deadline. |
| `TestWorkersAreListedAndTheirUsageSurvivesACrash` | The allowed loss follows the crash's position in its interval: 2.5 to 7.5 s instead of 6 s. |
| `players.test.js`, low latency | Three cases expect failures of some players, and `long-reconnect` is gone. Not restored: [the bug](bugs/players-on-low-latency-channels.md) is open. A capped video.js ignores parts. |
| `channel.test.js`, the target position | The base delay may be 4.5 s instead of 4 s. The reason was not checked. |
| The segmenter's `checkParts` | Parts continue through a long GOP, so a segment with parts may be dependent. It also requires that a stream keeps its parts. |

### As strict

- `TestGapsInConsecutiveIntraRefreshesFitThePrerollLimit` compares renditions with the saved source, and still compares that with the input.
- `listOriginalFrames` repairs fewer timestamps, the players' FFmpeg has its default probe, and the dashboard's tests allow only `blob:` images of the same origin.
- The edge's mock origins answer `cache-scope`, and the nonces of `chain_test.go` are as distant as random ones.

## After d96b2a37

A model that had written none of them read each changed or removed line of the tests, the harnesses, the checker, `.ci/run` and the Makefile up to f862d8c9.
It judged from the diffs. No scenario file changed, and no test was deleted. Nobody else has read its one repair.

**Restored:** `make test-damage` had lost the limit on the load tool's late timers, because it selects the short set. Only `make test-faults-short` passes `-allow-lag` now.

### Weaker in CI, and kept elsewhere

[The reasons](real-time-suites.md) are pauses of the machine and its disk.

| In CI | What still checks it |
| --- | --- |
| The smoke run, the short fault set and `bench`'s own functional tests accept late timers of the load tool. | `make test-faults`, which includes the short set, `test-damage`, `test-upgrade`, `test-overload`, and every `bench` without `--allow-lag`. Nothing runs the smoke scenario with the rule. |
| `STALLS=underruns` ignores a freeze or skip inside buffered media. | `make test-players` |
| `TMPDIR=/dev/shm`: whole servers never wait for a real `fdatasync`. | In CI, the tests of `store` and `vfs`. Every make target outside CI. |
| `make test` gives the property tests one seed, so further runs find nothing new. | `go test`, or `make test RAPID_SEED=0`. No long target varies it. |

### Weaker everywhere

| Test | Change |
| --- | --- |
| `TestFailuresOfAServerWithAllRoles`, `TestSecondFailureRightAfterAPartition` | Their loads last 120 and 140 s instead of 90 and 110 s. The faults and recoveries must end within the load, so they have 30 s more in total. **The second was changed after it had failed twice**, by 13 and 14 s, because a slow server's wait doubles with each relapse, as documented. The faults, the limit of a minute for each recovery and the promises' limits are the same. |
| Checker: `object_missing` of a part | Its 24 s count from the start of the first attempt that had the part, instead of the end of that body, as for a segment. For a streamed segment that is up to one segment earlier. |
| Flash tests | Their sources have 8 threads of x264 on any machine. With 1 or 3 a frame is lost at 50 kbit/s, which is [an expected failure](bugs/flashes-lose-frames.md). |
| `TestRecordingsFollowReconnectsAndTheSetting` | 6.5 s instead of 6 s, since a listing now follows the upload and its commit |
| `TestShutdownOfACallerThatHearsNothingIsNoCleanEnd` | It waits up to a minute for the timeout, instead of 5 s. `TestCallerCountsAsTimedOutBeforeLibsrtGivesUp` keeps the 5 s in virtual time, but only for the tracker. |
| `fullsize.test.js`, `parts-faults` | Their workers use the FFmpeg program, so neither kills a worker with the resident encoder. `fullsize` also has dedicated workers. |
| `watch.test.js`, the case with faults | Stalls count from the second broadcast's first segment, instead of its start. That is still before it plays. |
| SRT callers in package `ingest` | They discard no late packets, and have longer timeouts, so they are more tolerant than a default caller. |
| `testenv.WaitUntil`, two tests of HAProxy's timeouts, the owner in the ingest tests | A pause of the test's process does not count. The limits are the same, and so is the result on a machine without pauses. |

### A new contract, checked as strictly

| Test | Contract |
| --- | --- |
| The audit's `computeRequiredProgress` | Beside a discontinuity, entries may be paced as if each were the longest, which is later than before. The self-check has the exact times, and the bound of 18 s stays. |
| `TestResumeTimesAfterAReconnect` | The native player's playlist is not held after a short absence. The value is exact. |
| `TestOverloadedServerGivesUpAllButTheLowestRendition` | The server becomes saturated after it has queued the job. A new test covers the original order, in which it now assigns none. |
| `TestPartsHaveTheSourcesPicturesTimestampsAndAudio` | A rendition's part starts at the DTS of the source's. Each DTS is still exact. |
| `TestLowestRenditionHasItsOwnQueueForTheCores` | Joins have their own class. |

### As strict

- The checker's watermark only postpones a settlement. The end of a run settles everything, and a result that never arrives is still `object_wrong`.
- Fault tests without faults of links have no proxies.
- `make test` runs the same packages, in three groups.
- `TestNativePlayerLosesNoShortSegmentAfterALongStall` moved to the shared model of the player, and remains an expected failure.
- `TestPartsOfPushContinueThroughTheFailureOfItsServer` and `TestFullSpoolGivesAMarkedGap` are stricter.

## Since release 0.4.0

Each verdict is that of a second reader, a model that had not written the change. Several read different parts, and judged from the diffs. Tests that only gained checks are left out.
One of them also read the others' repairs of `TestEachRecordedSegmentIsInOneRecording`, `TestNarrowLinkCarriesEachFileOnce` and `TestUnmountedArchiveTakesNoFileAndDeniesNone`. Nobody has read the other repairs.

| Test | Verdict |
| --- | --- |
| `TestEachRecordedSegmentIsInOneRecording` | **Weaker, repaired.** It excused any recording that overran its stop if another followed. Now it excuses only one that a recovery has split, which the original never did. |
| `TestRecordingWithoutPagesStaysBounded` | **Weaker, repaired.** It runs in version 4, and had lost the history's bound. `TestHistoryStaysBounded` has that. |
| `TestNarrowLinkCarriesEachFileOnce` | **Weaker, repaired.** It allowed 4.5 repeated files, and allows 2 again. |
| `TestFirstAudioTrackHasTheMostFrames` | **Deleted, restored** as `TestFirstAudioTrackHasTheLongestSoundThatCannotBeConverted`. |
| `TestFailedRequestLeavesNoTokenInTheErrorLog` | **Weaker, repaired.** Its checks now succeed. `TestFailedCheckLeavesNoTokenInTheLogs` covers a failed one, and fails with nginx's log level `error`. |
| `TestBalancerDisconnectsAStreamWhoseServerReadsNothing` | **Weaker, repaired.** Its new function let a failure to set the deadline pass as a disconnection. |
| `TestBackupKeepsEveryFieldThatARestoreNeeds` | **Slightly weaker.** Counts and lookups replace the whole list, and the expected `Order` comes from the code under test. `TestRestoreSendsManyRecordingsInBatches` checks the order. |
| `TestEachAudioConfigurationGetsATrack` | **Slightly weaker,** for a new contract. Its replacements check bytes and decoded sync, but allow added silence. |
| `test/integration/archive_test.go` | As strict for today's releases. It ignores three fields that their backups lack, and would ignore them in a later release's too. |
| `TestBanHidesRecordingsAndItsBroadcastForGood`, `TestRecordingsFollowReconnectsAndTheSetting`, `TestListedSegmentsNeverChangeWithoutPages`, `TestPurges`, `TestEachWindowHasItsOwnLadder`, `TestAudioOnlyVariantNeedsNoWorker`, admin's `ladders_test.go`, `TestKnownIssuesListEveryExpectedFailure` | A new contract, checked as strictly. No test keeps the ladder's rule below version 5. |
| `TestCorruptCopyIsNeverServedAndIsReplaced`, `conditional_test.go`, `dashboard.test.js`, the expected failures of etcd and of `private_test.go` | Stricter. Those failures became tests with real members, and of three cases. |
| `operations.test.js` | As strict. It waits for any worker instead of the second, and a new case counts all eleven. |
| `TestReadDuringARemovalLeavesNoFile`, `TestQuotaLeavesRoomForAnIndex`, `TestStalledDownloadBlocksNoOther`, the bucket's contract, `alerts_test.yaml`, `edge_test.go`, `balancer_test.go`, `openapi_test.go`, `silence_test.go`, `playbacktoken_test.go` | As strict |
| `TestRecordingContinuesUnderAnotherIDAfterARecovery` (`simulateRecovery`), `TestUnmountedArchiveTakesNoFileAndDeniesNone`, `session_test.go`, `renditions_test.go`, `publishers_test.go`, `usage_test.go`, `problems_test.go`, `sandbox_test.go`, `upgrade_test.go`, the dashboard's `history_test.go`, the thumbnails' `store_test.go`, FFmpeg's `parts_test.go`, dispatch's `stream_test.go`, and `cluster.go` and `archive_test.go` of `test/virtual` | As strict: only setup, functions or layout changed. |

## Hedges that begin with a query

[The decision](failover-delay.md).

| Test | Change |
| --- | --- |
| `fakeCluster` in `push` | It answers the query with 405, like release 0.4, unless the server is paused. |
| `TestStalledAttemptsTimeOutAndAreRepeated` | The second attempt starts at 0.5 s instead of 1 s, with its query. It still ends at 11 s. |
| `TestSilentWorkersKeepTheirDescriptors` | A worker has four connections instead of three. The numbers of parts are the same. |
| `TestRefusedHedgesBackOff` | Exact times of a new policy. A refusal no longer postpones the next segment's hedge, which only saved handshakes. `TestRefusedAndAbandonedHedgesKeepTheirConnection` counts those. |

## Workers that move ahead of shards

[The decision](scenario-search.md).

| Test | Change |
| --- | --- |
| `TestLowLatencyChannelsAreEncodedByStreams` | Its limit was the 99th percentile of a run in standard latency, 4,407 ms. That run got faster (4,019 ms), while the tested figure stayed at 4,188 ms. The limit is now 4,400 ms. |

## One queue for the cores

[The decision](essential-first.md).

| Test | Change |
| --- | --- |
| `TestPacerLeavesIdleTimeAndTheGuaranteedShare`, `TestSaturatedServerPacesHandshakesWithoutAQueue`, `TestWorkersDoNotUseTheHandshakeRateOfPublishers` | The rates are deleted. `TestFloodGetsOnlyItsGuaranteedShareBeforeTheHigherRenditions` counts each class's own share. |
| `TestSourcesPassTheBacklogsOfOtherClasses`, `TestViewersPassTheBacklogOfSheddableTransfers` | Stricter: `TestRequestsStartInTheOrderOfTheirClasses` checks the exact order. |
| `TestHandshakeTimesOutInItsQueueForACore`, `TestWorkersHandshakeOutlastsAFailover` | Now `TestWaitEndsAtTheTimeoutOfItsClassAndLeavesNoDebt`. A publisher's handshake may wait 3 s instead of 1 s. |
| `TestSaturatedServerDoesNotPaceOneCacheOfItsChannels` | Now `TestGuaranteeOfViewersCoversOneCacheOfTheChannels`. |
| `TestBacklogStaysOutOfTheRunQueue` | The same limit with the new gate, and a second one for the median. |
| `TestSurvivorWithFullCoresShedsAtAShortQueue`, `TestSurvivorShedsAtAStandingCPUQueueAlreadyDuringTheTakeover`, `TestSurvivorWithoutSpareCPUShedsAsSoonAsItIsCongested` | The survivors' thresholds of 50 and 100 ms for a mean wait are deleted. `TestQueueIsSaturationAfterThreeSamplesUnlessTheSourcesAreAligned` has the rule for every server. |
| `TestCPUQueueCountsFromOneSampleForTwoSeconds` | Its threshold is 250 ms for the oldest wait, instead of 50 ms for the mean. |
| `TestOverloadedServerGivesUpAllButTheLowestRendition`, `TestOverloadedServerAssignsOnlyTheLowestRendition`, `TestOverloadedServerKeepsTheJobsOfProtectedChannels` | The dispatcher drops nothing (`TestSaturatedServerDropsNoCommittedJob`). `TestOverloadedOwnerListsTheJobsBeyondTheLineAsGapsWhenTheyAreDue` checks the shard, and `TestSaturatedServerShedsAtOnceFromTheTopAndOnlyBriefly` that protected jobs stay. |
| `TestFloodedServersRecoverFromCPUStarvation` | No longer an expected failure. |

## Cheap matching

| Test | Change |
| --- | --- |
| `TestOnlyUnboundedMatchingKeepsASurvivorBehind` | Its switch is gone. It searched for the first seed that collapsed without budgets, which was 1, and checked that seed with them. `TestMatchingKeepsNoSurvivorBehind` checks seed 1 with the same limits. Six of seeds 2 to 8 fail those limits, in release 0.4.0 too: the simulator has no shedding for a server's load. |
| `TestStepsPerSecondDoNotGrowWithTheBacklog` | The same limit, as a number. A sizing counts 32 steps instead of 256, and a visit 1 instead of 2, since the sizing takes 0.35 µs instead of 3. |
| `TestLowestRenditionSurvivesALossJustBeforeItsDeadline` | Its 100 seeds now have 0 or 1 gap, by chance. It uses 4 s GOPs, where the bug remains in every seed. |

## Second reading, from 70a3d63d to 86102dec

This covers the four sections above. A model that had written none of the changes read each changed line of the tests, the harnesses, the report's rules and the Makefile.
No scenario file, existing rule or CI step changed. Nobody else has read its repairs.

| Test | Verdict |
| --- | --- |
| `TestLowLatencyChannelsAreEncodedByStreams` | **Weaker, repaired.** It had lost the comparison with standard latency, which holds again (4,193 against 4,303 ms). It has both limits. |
| `TestStepsPerSecondDoNotGrowWithTheBacklog` | **Weaker, repaired.** The lower weights allowed eight times the sizings. It counts with the former ones. |
| `TestLowestRenditionSurvivesALossJustBeforeItsDeadline` | **Weaker, repaired.** It could have passed with the original case unfixed, where seed 44 has a gap. The 100 seeds follow the new case. |
| `TestRefusedHedgesBackOff` | **Weaker, repaired.** Two refusals did not show the doubling. A longer upload does. Against servers of 0.4, each refusal still costs a handshake, now in every segment. |
| `TestCongestedServerRefusesOnlyHedges` | **Extended.** Hedges now begin with a query, whose refusal only a mock had sent. |
| `TestOverloadedServerKeepsTheJobsOfProtectedChannels` | **Deleted, restored** in the shard as `TestOverloadedOwnerKeepsTheJobsOfProtectedChannels`. |
| `TestWorkersDoNotUseTheHandshakeRateOfPublishers` | **Deleted, restored** as `TestWorkersDoNotUseTheHandshakeShareOfPublishers`. Its replacement flooded one class at a time. |
| `TestViewersPassTheBacklogOfSheddableTransfers` | **Deleted, restored.** Its replacement did not call `Wait`, as the origin does. |
| `TestMatchingKeepsNoSurvivorBehind` | **Weaker, and stays.** The seed and limits are the same, and the former search did select seed 1. But the simulator charges a sizing an eighth, and the result depends on that: 160p30 misses 3.9% with the former weights, and 14% with the 22 ns per step that its ticks took on one core of a shared machine. The limit is 0.5%. Of seeds 2 to 8, three fail now, and six did before. No run shows any more that this load can collapse a scheduler. |
| `TestOverloadedServerGivesUpAllButTheLowestRendition`, `TestOverloadedServerAssignsOnlyTheLowestRendition`, `TestSaturatedServerShedsAtOnceFromTheTopAndOnlyBriefly` | A new contract: only jobs beyond the line are given up. The shard and the tracker are checked separately, the shard with a mock of the line. |
| The three tests of survivors' thresholds, `TestCPUQueueCountsFromOneSampleForTwoSeconds`, the handshakes' timeouts | A new contract with exact values. The thresholds are higher, for the oldest wait instead of the mean. |
| `TestPacerLeavesIdleTimeAndTheGuaranteedShare`, `TestSaturatedServerPacesHandshakesWithoutAQueue`, `TestSaturatedServerDoesNotPaceOneCacheOfItsChannels` | The shares are checked as strictly. The target for idle time went with its mechanism. |
| `TestSourcesPassTheBacklogsOfOtherClasses`, `TestBacklogStaysOutOfTheRunQueue`, the report's two new rules | Stricter |
| Six former expected failures of `sim` and `scheduler`, and `TestFloodedServersRecoverFromCPUStarvation` | Stricter: the same workloads and limits must now pass. The simulator sets no memory limit for streams; its three tests of streams also pass with the product's. The reader did not run the last test. |
| `TestStalledAttemptsTimeOutAndAreRepeated`, `fakeCluster`, `TestSilentWorkersKeepTheirDescriptors`, `TestOnlyASmallHeapWithRoomIsCollectedLessOften`, `TestMemberThatDiffersFromTheMajorityRejoins`, `TestOverloadedServerConfirmsACommittedResult`, `TestFilesOnSeveralServersKeepTheirOrderThroughAFailover` | As strict |

## The metadata store's failing disks

`TestFailedInstanceReleasesItsDatabase` failed 1 of 4 runs of its package on three busy cores. Its file size limit had failed a write to the database in memory before one to the log, and etcd then never frees that database.
No disk fault can do that, so the test now fails only the log's descriptor, twice and under the same workload, and also checks the cause. `TestSelectRecoverySource` changed with [a fix](bugs/failed-start-discards-newest-log.md).

## Sound and MP4 files

Former expected failures, changed by their fixes' author.

| Test | Change |
| --- | --- |
| `TestAudioChangeInsideAGOPLosesNoSound` | It counted frames of invalid AAC by their size, which a conversion cannot keep. It now decodes real sound, in three formats, and compares every sample. |
| `TestSoundAndPictureStayTogether/channels_change_in_a_GOP` | It required the loss of one beep, and now requires all. |
| `TestJoinedRawAACFramesAreSeparated` | It also compares each frame's bytes and PTS. |
| `TestFileDecodesStrictlyAfterLostTransportPackets` | Its input now passes ingest's demuxer or repair, which mark the damage. It has random losses of 7 packets and eight encoder settings, and also checks the order, the count and the pictures after the losses. |
| `TestSeekIntoLostTimeShowsAPictureOfTheSource` | It requires the last picture before the loss, instead of any. |

## Playlists that avoid freezes

| Test | Change |
| --- | --- |
| The audit's rules `end-tag` and `date` | **A new contract**, for [a fix](bugs/newest-playlist-skips-last-entry.md). The renditions' playlists without a window ID must be complete at the first end tag, have their own within 8 s unless a broadcast has begun, and end together and for good. Their dates may jump after an ended broadcast. The other playlists have the old rules. |
| `TestAPIListingTimesAndNewWindows` | The same contract: it requires the renditions' end tag exactly 4 s after the deadline. |
| The checker's rules for parts | **A new contract.** `source/filled.m3u8` may lack [exactly the newest part](bugs/hlsjs-stops-before-a-short-part.md) of an open segment, and must not go backward. `index.m3u8` has the old rules. |
| `TestSourceListsAShortLastPartWithItsPredecessor`, and its expected failure | One test of `filled.m3u8`, with a short last part after any number of parts. The guess from the previous segment, which it tested, is deleted. |
| `TestShortSegmentsStallNoViewerAtAGap` | Stricter: it must pass, for nine durations, three patterns of gaps, and the source too. |
| `STALLS=underruns` | Replaced by [a measurement of CPU delays](real-time-suites.md). CI is stricter. `make test-players` omits a browser's step inside its buffer that such a delay explains. |
| `long-reconnect-gop60-low` | Restored, with the expected failures of [video.js and Shaka](bugs/players-on-low-latency-channels.md). |

## The memory of responses

`TestSlowViewersOfALongRecordingStayWithinTheMemoryLimit` could not pass: the simulated network has no receive window, so it measured the clients' queues, and it ran beside other tests.
Its viewers now stall through HTTP/2's flow control, and it runs alone. It also requires status 200, and a quarter of the former memory. It fails without [the fix](response-memory.md).
`TestStalledTransfersHoldBoundedMemoryAndGiveWay` and the origin's fixtures follow new signatures, with the same workloads and assertions.

`TestBalancerKeepsAStreamWhoseServerReadsSlowly` is no expected failure any more. [The fix](bugs/balancer-cuts-low-bitrate-file.md) is in the server, so its mock now reads through package `socket`, and `tcp-ut` is 5 s instead of 1 s, so that a busy machine cannot fail it. Its stream still lasts 20 s, at 1 kB/s.

## Ended channels

`TestIdleServersVisitNoChannelWhoseBroadcastHasEnded` is no longer an expected failure. It now polls the shards as the archive does, which expires the histories, and allows no visit instead of one per channel.

## Metadata at scale

| Test | Change |
| --- | --- |
| `TestSnapshotReplacesTheMirror` | It gave one key two values at one revision, which no store does. Each entry now has its own revision; the assertions are the same. |
| `TestDirectoryRequestCostsNothingPerOfflineChannel` | No longer an expected failure, with the same limits. It measures the process, so it runs alone and collects garbage first. |
| `TestWatchReadsALargeSnapshotInPages` | No longer an expected failure, and stricter: five reads instead of two. |
| `TestBackupBesideAFailedShardRevealsNoBannedClip` | No longer an expected failure. It also checks that another channel's clip is restored, and the operator's remedy. |
| `TestBackupWithoutOriginsOpensNoLaterChannelOfTheName` | No longer an expected failure. It also requires the refusal's advice. |
| Two tests of viewer counts | They read through the index, because `VisitChannels` is deleted. |

## Restored checks

[Their own file](restored-checks.md) has a row for each. Its author, a model that had written none of them, also read the changes of the audit's `end-tag` and `date` and of the checker's parts under "Playlists that avoid freezes".
Judged from the diffs, both follow their new contracts and excuse nothing further.

## A lowered CPU quota

`TestMeterFollowsAQuotaThatIsSetAfterTheStart` compares a whole `Load`, and now also expects its new field `RevokedShare`.

## The recordings' property test

Its model of an owner now repeats a source that gets `ErrSealing`, as a shard does, for at most `MaxResultTimeout`. A broadcast that follows a takeover can get that since it no longer joins an ended window. No assertion changed.

## Second reading, from bc40bd57 to 19105787

This covers the sections from "Second reading, from 70a3d63d to 86102dec" on. A model that had written none of the changes read each changed or deleted line of the tests, the harnesses, the checker, the Makefile, `.ci/run` and the manual.
It judged them from the diffs, and ran only the tests that it changed or removed a fix for. `docs/guarantees.md` is unchanged, and the changelog names each weaker statement of the other pages.

| Test | Verdict |
| --- | --- |
| `TestFileDecodesStrictlyAfterLostTransportPackets` | **Weaker, repaired.** Its original input, without ingest's marks, still fails, as recordings of release 0.4.0 do. It is back as the expected failure `TestFileDecodesStrictlyAfterUnmarkedLosses`. |
| `make test-players` | **Weaker, and stays.** It had no excuse. It now omits a step inside the buffer if CPU delays cover a quarter of it, and prints their sum without a limit. CI's cases are stricter than before. `long-reconnect-gop60-low` tolerates any failure of Shaka. |
| The audit's `end-tag` and `date`, the checker's `source/filled.m3u8` | **Weaker by contract,** as the changelog says. The rule allows the end tag 8 s, and the manual promises 6; `TestAPIListingTimesAndNewWindows` has the exact time. |
| `TestFailedInstanceReleasesItsDatabase` | **Narrower, and stays.** No test now checks the release after a failed write to the database in memory, which leaks it. |
| `TestSelectRecoverySource` | A new contract. The former case remains, with the safer result. |
| `TestBalancerKeepsAStreamWhoseServerReadsSlowly` | As strict: with 5 s it still fails without the read-ahead. |
| The repetition of a run with late timers | Stricter than `--allow-lag`. A run with any failure is never repeated. |
| [Restored checks](restored-checks.md) | **Restored:** the limits after relapses, `window_short`, `object_missing`, the sync margin, SeaweedFS, the flashes, and the step's cost. **Only outside CI:** new property seeds, default SRT callers, ten repetitions. **In part:** the real disk (only the smoke run and short faults), the audit's 6 minutes, killed encoders (no player), and dropped parts (a count, required to be 0 in `TestRandomFaults` and one test of workers). **Not restored:** link proxies, the excuse for a delegate's failure, other players than hls.js in CI, and the trace of `TestAcknowledgedPacketsReachALateReader`. |
| The former reader's repairs, the four rounds of `TestFilesOnSeveralServersKeepTheirOrderThroughAFailover`, the tests of full links | As strict, or stricter |
| The other former expected failures, and the changes for new signatures | As strict, or stricter |

Twenty-eight single fixes of the origin, the tokens' cache, thumbnails, admission, the registry, the admin API and webhooks were removed one at a time. Their packages' tests noticed 26.
Tests were added for the other two, and for three fixes that had none. Each fails without its fix:

| Unchecked | Test |
| --- | --- |
| A generated response's key has its flags. Otherwise a viewer could get another's audio-only segment. | `TestDifferentGeneratedResponsesHaveDifferentKeys` |
| A cached token keeps its `nbf`. | `TestCachedTokenIsRefusedAfterAClockStepBeforeItsStart` |
| The verifier uses its cache. | `TestCachedTokenCostsNoSignatureCheck` |
| The routes apply and release the budget of bulk bodies. | `TestLargeBodyGets503WhileOthersFillTheBudget` |
| The catalog decodes a snapshot outside its lock. | `TestReadersDoNotWaitWhileASnapshotIsDecoded` |

## Listing times after a takeover

The model of a takeover's grace in `successor_test.go` also calls `recoverListingTimes`, which only keeps parts longer. No assertion changed.

## A stopped server's spool

`TestDrainLeavesRoomForNewFiles` no longer requires room for new files after the draining server has stopped. That left files with one copy, and `TestRepairAfterAnIncompleteDrainUsesTheWholeQuota` requires the opposite.

## An SRT stream that waits

The expected failure `TestSRTStreamIsReadHoweverLongItWaits` required a queue without a bound, which no server has. `TestCallerIsDisconnectedBeforeUnreadPacketsAreLost` replaces it: every packet that the server has acknowledged is read, and the caller gets an error.

## Channels in one restore

The expected failure `TestBatchesOfChannelsAreBounded` required batches of channels, which [were rejected](bugs/large-backup-cannot-be-restored.md). `TestLimitOfARestoreGrowsWithTheMemory` replaces it.

## The rank of whole jobs

A selection now has its channel's rank in both latency modes, so two comparisons in `shedding/line_test.go` expect it instead of the zero rank.

## A lost audio frame in a numbered segment

The expected failure `TestNumberedSegmentGetsSilenceForALostAudioFrame` required `ErrIrregular` from `InspectUpload`. The fix is a separate step, since servers of release 0.4.0 must agree on the other repairs. The test now uploads the segment and counts the stored frames, and `TestOnlyLostAudioFramesGetSilence` has its former input.

## A takeover that does not wait

`TestTakeoverOverHTTPNeedNotWaitForTheAnswer` sends its bodies in chunks, as FFmpeg does. With `Content-Length`, an index 0 now [needs its client](bugs/abandoned-takeover-evicts.md#without-a-start-revision).

## The PTS delay

`TestProbeDescribesSegment` also expects the new field `PTSDelay`. `TestAudioHasNoStepAtAReconnect` keeps its cases, and has five more.

## The audit's outdated rules

The first whole audit of this release failed on three rules that the product had outgrown.

| Rule | Why it was wrong | Now |
| --- | --- | --- |
| No plaintext request for `/healthz` is answered. | `listen.http` answers a load balancer's checks without TLS. | Those two routes answer there. Six other routes answer on no listener, even with an admin token. |
| A fallback with a preroll is named `A~B.ts`. | Since 0.4.0 it is `idr.A~B.ts`. Earlier audits had no such gap. | The prefix is required with a preroll, and is otherwise allowed only for the source with open GOPs. |
| The durations add up to the frames. | The last segment covers sound that follows its last frame: 2.421 s for 144 frames. | A longer last segment must end within 1 ms of its sound. |

## A recovery after a long GOP

`TestRecoveryDoesNotSplitTheRecordingOfAnEndedBroadcast` required the source in place of renditions for segments that need a preroll, which is [undecodable](bugs/recovery-splits-ended-recording.md).
It now has independent segments. `TestCompletedRecordingHasNoFileOfAnUnfinishedRendition` keeps its check of fallbacks with files of their own.

## The second reading for release 0.5.0

A model that wrote none of them read every changed line of the existing tests after 0817ff25, and the entries above from "Listing times after a takeover" on. It judged from the diffs, and ran neither the audit nor the overload suite. Nobody else has read its own tests.

| Test | Verdict |
| --- | --- |
| `make test-overload` asks for eight cores instead of four. | **Weaker, and stays.** `TestFloodedServersRecoverFromCPUStarvation` failed 2 of 2 runs on four cores, with sources 20 s late until the end, and passed 2 of 2 on eight. On four, the load tool shares the servers' cores, so their shortage may outlast the loops. Nobody has measured that, and it passed on five with 0.4 s to spare. The test's former known issue is [back for shared cores](bugs/cpu-starvation.md). |
| The audit's plaintext rule | **Weaker by contract** for two routes of one listener, as the changelog says. It is stricter for the other six routes. |
| The audit's names of fallbacks | As strict. The old rule refused what release 0.4.0 lists. Three self-check cases became five, and a missing prefix is a violation. |
| The audit's count of frames | **Was slightly weaker.** The old rule refused a valid last segment. The new one would also accept the loss of a broadcast's very last frames after their duration was taken, if its sound ends with them. Only the encoder's own count could tell. Other segments and all renditions are checked as before. The audit has since gained that comparison. |
| `TestTakeoverOverHTTPNeedNotWaitForTheAnswer` | **Weaker by contract,** with an upgrade step. Its former index 0 must now be refused, which `TestTakeoverLapsesWhenItsClientLeavesBehindAnUnreadBody` checks. Its former posted case was still valid, and is restored. |
| `TestDrainLeavesRoomForNewFiles` | **Narrower, and right.** A full quota cannot hold both the second copies of confirmed files and new ones, and the copies come first. The README lists the drain that fails. |
| `TestSRTStreamIsReadHoweverLongItWaits` | Rightly replaced. The new tests compare every byte, and the changelog names the disconnection. |
| `TestBatchesOfChannelsAreBounded` | Rightly replaced, since it prescribed a design. The new test only announces a large body, so no test restores over 128 MiB, or checks that a server passes `MaxRestoreBytes`. |
| `TestNumberedSegmentGetsSilenceForALostAudioFrame` | Stricter. But its README row was deleted although three cases remain. The row is back, with an expected failure. |
| `TestRecoveryDoesNotSplitTheRecordingOfAnEndedBroadcast` | As strict. Its former input now has two tests. With long or open GOPs the recording is still split, as the changelog says. |
| The former expected failures of quarantines, ranks, rehearsals and exports | The same inputs, and the same or more assertions |
| `TestAudioHasNoStepAtAReconnect`, `TestProbeDescribesSegment`, `shedding/line_test.go`, `marks_test.go`, the abandoned takeovers of `ingest`, `test/edge` and `test/virtual` | Stricter |
| The ingest harness accepts `AlternateChecksum`. | As strict. It follows the owner, which `TestRetryInAnotherFormatVersionIsADuplicate` checks. |
| `TestEvictionReplacesOnlyAnAbsentMember` | As strict. It read a nil leader before. |
| A virtual server sets no heap limit. | As strict. The limit belonged to the test process, and `make test-overload` checks a real server's. |
| `grantTakeoverGrace` | As strict for the rest of the state. It calls the product's `recoverListingTimes`, so this comparison cannot judge that function. |
| The players' `findFreeAddress` | As strict. It only refuses a port that it has returned. |
| The former reader's six tests | Each asserts what its name says. |

[Guarantees](../docs/guarantees.md) and the README's promises are no weaker than in release 0.4.0. The sentences that they lost were limits, and those that still apply are known issues.

Three more fixes left a part of their bug without a row or a test: [concealed keyframes](bugs/concealed-keyframe-joins-gops.md), [joined files](bugs/joined-files-lose-intact-frames.md) and [seals](bugs/standby-seals-without-taking-over.md). Each now has both. The two existing tests of the first two only moved their bodies into functions.

The product code of each fix from 0817ff25 to 6b41ec88 was reverted or disabled, one at a time, and its tests failed. The watch page's fix, which needs a browser, and the heap limit of the virtual servers were not tried.
Tests were added for what none checked, and each fails without it:

| Unchecked | Test |
| --- | --- |
| Ingest stores the PTS delay, returns it, and passes it to a successor. | `TestStreamsContinueThePTSDelayOfANumberedSegment` |
| `push` continues it. | `TestStreamSourceContinuesTheChannelsPTSDelay` |
| A ban calls `WithdrawRecentItems`. | `TestBanHidesARecentRecordingOfFormatVersion4` |
| A server runs `runEarlierBans`. | `TestStartAppliesAnEarlierBanToARecordingOfFormatVersion4` |

No test checks that numbered parts store the PTS delay, or that a stream's session passes `NeedsEveryKeyframe` on.

## A partition between two sites

`TestPartitionBetweenTwoSitesStallsNoViewer` was an expected failure, which repeated its run up to 25 times until a viewer stalled. That no longer fails reliably: [1 of 123 runs](bugs/partition-between-sites-stalls-viewers.md) has a stall, instead of two of three.
`TestPartitionBetweenTwoSitesRarelyStallsViewers` replaces it, with the same load, and allows stalls in two of five runs. Deterministic tests cover the rules of the fix.

## The bound of SRT's receive buffer

Since 79b34cb8, a connection closes itself once a check finds 95% of the limit, instead of when its reader does. `TestReceiveBufferIsBounded` then waited for packets that it sent afterwards, and failed in 12 of 21 runs on idle cores, and once in CI.
It now stops at the close, checks the bound after every batch instead of once, and refuses a close below 95%. It passed 272 of 272 runs, 40 of them beside a busy loop.

## A downgrade's last server

`TestUpgradeAfterAClusterCrash` required that every server of the earlier release refuses the new format. With 0.3.0 it failed once: two had refused and exited before the third had read the version, and that one then had no quorum.
Such a last server now counts if it reports that failed read. No server may be ready, which is new. The checks of the data afterwards are unchanged.

## A second reading of the last changes

A model that wrote none of them compared them by reading.

| Change | Verdict |
| --- | --- |
| SRT's receive buffer, the audit's count of frames, restores | Stricter |
| Earlier bans, the dispatcher's fixtures | As strict |
| Unread exports | Stricter, but no longer checks that a slot is free within 1 s |
| A downgrade's last server | Narrowly weaker, because the old rule was wrong |
| `TestPartitionBetweenTwoSitesRarelyStallsViewers` | **Weaker** than the expected failure that it replaced, and the remaining stall has no test. With 5 runs it would miss a full relapse one time in five, so it now has 10, of which 2 may stall. |

## The audit's ingest state

`TestAPITimeline` compares the whole response, so it now also expects `pts_delay`, with the value that ffprobe reports. No second reader has seen this.
