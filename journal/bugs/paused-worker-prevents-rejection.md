# A worker without slots prevented the rejection of an input

- **Found by** an independent reading of the scheduler, by a model, and confirmed in a unit test.
- **Symptom.** With fewer than three credible workers, a job that had failed on all that could run it stayed open until its deadline, instead of becoming a gap with reason `input` at once.
- **Cause.** A rejection waited for every attached worker, including one with 0 slots, which gets no job.
- **Fix.** It waits only for workers that have slots or are still encoding the segment, and is reviewed when a worker loses its slots. A paused credible worker still counts if no reporter is credible, or [misconfigured workers](misconfigured-workers-reject-input.md) would reject a valid source during its pause.
- **Cost.** A paused worker that returns before the deadline no longer gets a job that a credible worker has failed.
- **Test.** `TestWorkerWithoutSlotsDelaysNoRejection`, `TestWorkerThatHasDeliveredNothingRejectsNoInputWhileACredibleOneIsPaused`.
