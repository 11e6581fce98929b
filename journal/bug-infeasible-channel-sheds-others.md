# A channel that is too heavy to encode takes the other channels' renditions (open)

- **Found by** an independent test of workers, by a model. Release 0.3.0 has it too.
- **Symptom.** Two synthetic workers (`decode_cost` 1.5) carried two channels. A 2160p240 channel of lower priority reduced both to 160p30, and published no rendition itself.
- **Cause.** The lowest rendition always gets a job, which precedes all higher ones, whether or not it can finish. Its attempts occupy the slots and deliver nothing, which also lowers the workers' measured capacity.
- **Test.** `TestInfeasibleChannelLeavesOthersTheirRenditions`, expected to fail. The other channels lose 14 to 16 entries of 360p30.

## What was tried

A segment counted as infeasible if the cost model predicted that its lowest rendition exceeded the pool, or that one part exceeded the fastest worker.
It was then excluded from matching, planning, preemption, backlog and demand. The table counts the other channels' gaps among 18 entries of 360p30, in one run each in virtual time.

| Variant | 2160p60 | 2160p120 | 2160p240 |
| --- | --- | --- | --- |
| Unchanged | 8 | 12 | 16 |
| Exclude infeasible segments | 10 | 10 | 12 |
| Exclude them from exploration too | 12 | 15 | 10 |

The prediction is wrong where it matters. Costs are learned from finished encodes, and sources of one format hardly reveal the cost of decoding. The model put the 2160p240 channel at 1.4 times
the work of a 1080p60 one, instead of 11 times, and the measured capacity still fell to an eighth. With `decode_cost` 0.17, near the model's initial value, both variants had 14 gaps.
The second also fails `TestIdleWorkerCorrectsAPessimisticEstimate`: a channel whose cost is overestimated would never get a rendition.

## Not tried

A fix probably has to learn a channel's cost from aborted attempts, charge those to the channel instead of the worker, and suspend the channel's jobs with a backoff.
It must distinguish a heavy channel from a slow or lying worker, and it needs an exception to the promise that the lowest rendition is never shed.
