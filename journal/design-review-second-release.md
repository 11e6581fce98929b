# Design review of the changes since release 0.1.0

A model that wrote none of this code read the diff of all Go and JavaScript files from b138ea9 to 600971f. A duplicate finder reported 16 pairs
of six or more lines with one new side, all of them import or constant blocks. `deadcode` found no unreachable function. No product file has 300 lines.
[The core](design-review-core.md) and [the edges](design-review-edges.md) have the earlier reviews.

## Changed

| Finding | Now |
| --- | --- |
| Nine thresholds of write latency were in four files of three packages, some as durations and some as shares of another. "Congested" meant 50 ms in `replica` and 250 ms in `admission`; "saturated" meant 100 and 250 ms. | `writelatency` has them all, with unchanged values. `replica` speaks of slow and queued puts, because it measures single copies. |
| Admission's estimate for TLS was older than the measurement. | It has the measured ratio; see [admission](admission.md#projection). This is the only change of behaviour. |
| `test/faults` and `test/overload` each started a cluster under load, printed its logs and fetched URLs. | `test/loadrun` |
| Three tests ran a program and required its success; two benchmarks read their CPU time. | `testenv.RunProgram`, `testenv.GetCPUTime` |
| The manual's CPU cost of stream ingest came from a program that was never committed. | `BenchmarkStreams` in `ingest` |
| Metaphors and bare verbs (`enter`, `leave`, `turn`, `allowOvertaking`), assignments hidden in an `if`, and a CPU meter that subtracted by a factor of -1000. | Renamed or written out |
| `metadata` decided the times of extra attempts inside a `select` loop, with seven variables. `IsCaughtUp` meant "ever" in a report and "now" in a status. | `attemptSchedule`; the status has `IsReplicating`. |
| Three test files had passed 300 lines with a second subject. | Split |

## The aligned playlists stay as they are

`origin/chromium.go` reads all five playlists of a channel from the owner, and counts and cuts entries in their text. Three alternatives were considered, and none was built.

| Alternative | Why not |
| --- | --- |
| The owner renders an aligned view | It is the clean design: one read, and no text is parsed. But an owner of an earlier release refuses an unknown view, so the peer protocol needs a version, and the present code must stay for a rolling upgrade. |
| Read only the source and the highest rendition | Results arrive in any order, so any rendition can be the last. |
| Parse each text once into a structure | The parser would be about as long as the three functions that it replaces, and the five reads remain. |

The first is worth doing when the peer protocol changes for another reason. Until then, only that one player pays for the additional reads, and an edge caches their result.

## Left alone

| Finding | Reason |
| --- | --- |
| `benchmarks/viewers` reads one metric itself, although `bench` has a scraper. | It needs one label's series, and the scraper sums all labels. |
| It also has its own HTTP client and playlist parser. | It must cost less than the servers, and share no mistake with them. |
| `shard` and `sim` each choose between `Recover` and `RecoverAfterHandover`. | A boolean parameter would save three lines in each, and say less at the tests' calls. |
