# Checks were weaker than the promises

**Found by** a review of the journal and the history, by a model.

**Symptom.** Runs that broke a promise could pass, or were called invalid and then not traced. Several workloads had been eased after a failure.

**Cause.** Each allowance was added to let one run pass, and none was compared with the promises afterwards.

## Fix

| Check | Before | Now |
| --- | --- | --- |
| `bench`'s verdict | Steal made a run with violations invalid. Stalls failed nothing. | A violation or a stall makes it `failed`, whatever else is wrong. Steal is only reported. |
| Faults that excuse a listing | Any fault, recovery, drain or graceful restart, for 9 s | Only the beginning of a failure, for 8 s. An old disk's crash is recorded when it happens. |
| Gaps of the lowest rendition | Excused around a drain or graceful restart of the owner | Excused only around its failure |
| `entry_late` | 9 s after the save | The promised 8 s |
| `result_delayed` | Offset of 4.7 s; its test had gone from a delay of 2 s to 3.5 s | 3.7 s once any rendition of the segment is listed; the test has 2 s again |
| 6 s between appends | No rule | `append_late` |
| The audit, during a server failure | No `freeze` rule, and 8 s more for `rendition-late` | 3 s more for both |
| Short fault set | Ignored refusals and gaps of the lowest rendition | Fails on both |
| Runs with several failures | Ignored invalidity | Allow only unjudged lateness, which an outage of all servers always causes |
| `TestOneFault` | A follower only with an even seed | The leader and a follower |
| `TestRollingRestartAndReplacement` | 102 workers instead of 48 | Both. The small pool may stay on one server, so there the added server needs only shards. |
| `TestRandomDamage` | As few rounds as fitted into a minute | At least the original three, all under load |
| `TestRollingUpgrade` | From 0.2.3 only, with viewers from second 14 | Also from 0.3.0, with viewers from the start. Both fail on a gap of the lowest rendition. |
| `peak-endurance.yaml`, `real-bytes.yaml` | Channels started over half a minute | The original files, in which all start at once |

The checker's model of a correct cluster listed gaps up to 7 s after the previous entry, which `append_late` rejects. It now lists them 1 s earlier.

## What stays

- A failure of any server excuses the listings of all channels. Promise 3 allows that, and the etcd leader's failure does delay all commits.
- If all renditions of a segment are late together, `result_delayed` still allows for an extension of 1 s, which no client can see.
- `bench` only counts gaps of the lowest rendition, because promise 4 allows them when a scenario removes workers. The fault tests fail on them.
- `restart-beside-dead-member` stops all three servers, and a collapse in `test/overload` lasts 32 s. No time limit is promised for either. The latter reads back every source.
- Upgrades from 0.2.3 keep the later viewers: that release stalls earlier ones without any upgrade.
- A modelled viewer shows its first picture after 0.2 s, as hls.js does.

**Tried and failed.** Requiring a fully valid run in `TestQuorumLossAndClusterCrash` failed at once, with 26 of 1,015 entries unjudged: no server answered at their limit.

**Cost.** `make test-faults-short` takes about a minute longer, and `make test` has 13 more virtual clusters. `bench` exits with 1 after a stall.

**Tests.** `TestHistories`, `TestRunWithAViolationIsFailedAndNeverInvalid`, `TestCheckerLimitsTheDelayOfAServerFailureToItsTakeover`.

## Second review

Another model read the remaining rules that had changed after a failure. It tried `fallback` on faulty histories, and judged the rest from the code.

| Change | Verdict |
| --- | --- |
| `fallback` accepts a preroll (83fda01). | Weaker: any prefix passed. **Replaced:** only the source's immediate predecessors do. The rule does not check that they reach the keyframe. |
| `fallback` skips a segment with an unobserved entry (8f53acd). | Weaker than needed. **Replaced:** only if that entry can be the fallback. `TestCheckerJudgesFallbacksWithAPrerollOrBesideAHiddenEntry` has four violations that the rule had missed. |
| The economy order has 2 s (cfc864e). | That is the promise's tolerance, and all unprotected channels now count. But a failed request restarted the 2 s. **Repaired.** |
| `TestVideo`'s throttle follows the number of outputs (8500a9c). | The same for four outputs, and easier for fewer. Kept: shedding could free no capacity before. Nothing asserts that jobs were sliced. |
| `object_wrong` accepts a slice without a response (e4814c1). | Right: it may have completed the join. `TestHistories` has both sides. |
| A joined result has only the server's checksum. | No client has another. Only the audit's `determinism` and `frames` rules can find a faulty join. |
| `TestSlowServerEndsBlockingReloads` accepts a reset. | The reset is documented, but the test then passes without the promised 503. **Restored** as `TestSlowServerAnswersNewViewersWith503`. |
| The watch page's pause of 125 s; `TestSnapshotsAndCompaction` | Kept: the expected range is as wide, and the snapshot is asserted. |
| FFmpeg as a player has `-analyzeduration 10M`. | **Weaker, not restored.** The failure without it is a [known issue](ffmpeg-probe-misses-source.md). |
| `worker-killed` reads its expected fallback from the server. | **Weaker, not restored:** it also passes if the source stands in. The audit checks the choice. |
