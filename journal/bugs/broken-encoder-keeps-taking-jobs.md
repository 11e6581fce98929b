# A worker whose pictures had turned undecodable kept taking jobs

- **Found by** a run of `wrong-workers` with FFmpeg, by a model.
- **Symptom.** Only 2 of 3 wrong workers were removed, and the third caused 8 gaps.
- **Cause.** Its encodes failed before any upload, so no verifier saw them. It found its own sample wrong each time, and only reported a failed attempt.
- **Fix.** It exits with that reason, as it does at its start.
- **Cost.** None.
- **Test.** `TestWorkerExitsOnceItFindsItsOwnPicturesWrong`.
