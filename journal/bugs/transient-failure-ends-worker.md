# A transient failure of FFmpeg ended healthy workers

- **Found by** an independent test of the fixes to workers, by a model.
- **Symptom.** While half of FFmpeg's starts exited with status 1 for 20 s, as in a shortage of threads, all three workers exited with "result has wrong pictures".
- **Cause.** Any nonzero exit status of the decoder counted as undecodable video, and a worker [exits](broken-encoder-keeps-taking-jobs.md) if its own sample is undecodable. A verifier made the same mistake about another worker's result.
- **Fix.** Such an exit counts against the video only if it repeats ten times, while the valid sample decodes five times in between. Otherwise it is a failed attempt, or an inconclusive check.
- **Cost.** Fifteen more starts of FFmpeg for a result that really makes it fail.
- **Rejected.** Three repetitions alone: one in eight series of such failures would pass, and so would any shortage that begins after the encode.
- **Test.** `TestOnlyARepeatableDecoderFailureMeansWrongPictures`.
