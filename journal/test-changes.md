# Review of changed tests

## Problem

A test that is replaced after a failure must be as strict as the original. This review read each changed or removed
line of the tests, scenarios, checker and report between the tag `baseline` and 8ee8bfb, the earlier changes to the registry's tests, and the
load tool's changes that affect a verdict. Its author was a model that had written none of them. It compared diffs and
promises; it did not test the tests with faulty servers. Renames and changed signatures are left out.

The ten given scenario files are byte-identical in `scenarios/`, and no scenario file was modified.

## Weaker than before

| Commit | Change | Verdict |
| --- | --- | --- |
| a514313 | The HAProxy test expects a small pool on one server, not a worker on a resumed server. | Stricter for a small pool, but rebalancing was no longer tested. **Restored** as `TestBalancerRebalancesADividedPool`, with the original assertions and 24 workers. |
| 3c8142c | `bench` drops a segment that is refused for overload, and keeps the attempt from the checker. | A refused segment was never saved, so no promise covers it. But a run can now pass with less load than its scenario has. `capacity_share` counts the refused demand; latencies and costs do not. **Restored** for the long fault tests, which require 0 refusals. For `bench` itself, read `overload_refusals` beside every figure. |
| 16acf73 | The audit's `freeze` rule exempts a span in which any shard changed its owner. | **Weaker, not restored.** The design allows a new owner only the first deadline limit, but the rule exempts the channels of all other shards too, and the failure that it found (11.2 s between appends) is real and open. `rendition-late` still applies, and `bench` still reports `append_interval_ms_max`. |
| 16acf73 | The audit's `shed-order` rule exempts a pair of channels if a higher-ranked one changed within their common span. | The old rule could fail a correct history. The new one exempts the whole span of 6 to 9 s, where the promise exempts 2 s. **Weaker than the promise, not restored.** The rule of `bench`'s checker is unchanged. |
| 24fcf8e, 9012607 | With `--external-faults` every failed probe is an outage, dated 2.5 s earlier after status 503. | **Weaker, in that mode only.** The earlier date also ends the allowance of 8 s earlier. But a server that is merely slow excuses its own late listings, so such a run says nothing about an overload. The limit for sources is unaffected. |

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
