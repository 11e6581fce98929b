# Misconfigured workers got a valid source rejected

- **Found by** an independent test of workers, by a model.
- **Symptom.** Three workers whose FFmpeg arguments failed on sources without B-frames made gaps with reason `input`, beside a healthy worker. Only 7 to 32 of 40 entries were published, and the three were never suspended.
- **Cause.** A worker blamed the source whenever its sample still encoded. The scheduler rejected a job after any three such reports, and never counted one against its worker.
- **Fix.** An input error is a claim. A job is rejected once every worker has failed it alone, or three credible ones and the worker of the channel's latest result. Credible means that it has delivered a result, and has had no claim refuted for 10 minutes. When others complete the jobs, the claim counts as that worker's failure, which leads to its suspension. A worker also reports B-frames that its own arguments cause as its own failure.
- **Cost.** A bad source takes more attempts, and its gap has the reason `deadline` if the confirming worker has no slot in time. A pool in which every worker fails still says `input`.
- **Tried.** Counting every input error against its worker was rejected: one broadcaster could suspend all workers.
- **Test.** `TestWorkersThatHaveDeliveredNothingRejectNoInputAndAreSuspended`, `TestOnlyTheLatestWorkerOfAChannelCanConfirmItsRejection`, `TestFailureThatAWorkersArgumentsCauseIsNoInputError`.
