# Gaps with short segments after a failure

## The problem

The audit of release 0.2.2 failed on one 160p30 gap in a channel of 1 s segments whose owner was healthy ([the run](independent-check.md)).
An entry closes once it has been saved for its duration and the next segment has a result, so a job of such a channel has about 1 s. I had recorded this as a
conflict with promise 3 and left it. That was wrong: the promise lets a server failure delay a listing, and two of the three causes were plain bugs.

## Reproducing it

A copy of the audit had 34 channels of 1 s segments instead of 4, 12 workers, and a log line for each step of each 160p30 job. On eight cores of an AMD EPYC VM, eight faults gave no gap.
On four, where 720p60 is shed, 16 faults gave 11. The faults were mostly `successor-crash`. Other tests ran on the other cores.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| A delegate that drained had no workers, but kept its jobs until a controller named another. | With the controller crashed, jobs waited 1.4 s for a target. | It uses a substitute, like any server without workers. |
| A fetch waits for the job's owner to confirm that the job is open. For a failed owner that lasts until the takeover, and the job kept the worker's slot meanwhile. | Jobs that had their input started 1.0 s later and encoded for 0.5 ms. Other fetches on that worker took 1.1 s. | The lowest rendition overtakes a job that waits for its input. |
| Two jobs of a channel restart together, and the later one finishes first. | The earlier upload was refused within 0.1 s of the later one's. | For 2 s after the owner learns of a failure, a later result closes no entry. |

I first took the second cause for workers at idle priority on saturated cores. Only the log on the worker showed the empty slot.

## What each change gains

160p30 gaps in channels whose owner did not fail, in two runs on four cores each. No other rule failed in any run.

| Changes | Seeds 311, 312 (8 faults each) | Seeds 313, 314 (8 each) | Seeds 322, 323 (10 each) | Seed 321 (9 faults on the delegate of 6 workers) |
| --- | --- | --- | --- | --- |
| None | 3, 8 | | | |
| Substitute | 2, 11 | | | |
| Substitute, 2 s | 3, 2 | 1, 2 | | |
| Substitute, overtaking | 1, 0 | | 4, 6 | 0 |
| All three | 0, 0 | | 0, 0 | 0 |
| Release 0.2.3 | **1**, 0 | | | |

The substitute alone gains nothing that these runs can show; its unit test times out without it. The last two rows of seeds 321 to 323 ran at the same time.
With the 2 s alone, the remaining gaps came 0.8 to 1.4 s after the fault, before the owner knew of it.

## Not chosen

- **Always wait 250 ms for a reordered result.** It needs no signal, but delays later segments without a failure, which promise 3 forbids.
- **Wait in the lowest rendition only.** An overdue higher entry closes the lower ones, because its fallback depends on them.
- **Let any rendition overtake.** A 720p60 job that passes a small one makes that miss its deadline; this is why the order exists.
- **Serve an input without its owner's answer.** It would also free the slot for higher renditions, but the answer is what ends a worker's access to a source.

## What remains

The gap on the release came 0.7 s after a crash, before its detection. The job had already waited 1.3 s, for a worker and during a handover, and the audit's own clients stalled for up to 1 s in that run.
In several runs without the 2 s, a job's fetch reached the server 1 s after its assignment. I infer that uploads for the failed owner held all eight of the worker's connections,
which needs jobs far shorter than real ones. The 2 s covered every such case that I saw, but they begin only with the detection.
The simulator models neither the overtaking nor the 2 s.
