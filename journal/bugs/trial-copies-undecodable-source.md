# An undecodable channel kept healthy workers on trial

- **Found by** an independent test of the scheduling fixes, by a model. It is a regression of [trials](new-name-ends-quarantine.md), and in no release.
- **Symptom.** In 3 of 3 runs, two of three new workers had no verified result after 50 s. In one, both valid channels had no 160p30 for 36 s.
- **Cause.** A trial copied the latest job, even if no worker could encode it. The delay after a failure doubled to multiples of 4 s, so the same channel was the latest again.
- **Fix.** The dispatcher keeps the latest job of each channel. A trial takes a channel on which that worker has failed least often, preferably that of the latest published result.
  It cannot require a published result, because all workers may be on trial. The first failure on each of eight channels does not double the delay.
- **Cost.** One job's description per live channel. A worker that fails every encode gets up to eight more trials.
- **Test.** `TestTrialStartsWithTheChannelOfTheLatestResult`, `TestTrialContinuesWithAnotherChannelAfterAnUndecodableSource`.
