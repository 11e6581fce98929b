# A resident encoder that always hangs is not replaced

- **Showed:** in an independent test, the program was replaced by `sleep` after the worker's self-test. All 14 entries of its channel were gaps, and the worker logged no warning.
- **Cause:** the server cancels each job before the encoder's timeout, and `attributeFailure` examines no cancelled job.
- **Fix:** three cancelled jobs in a row start a self-test of both programs, at most once a minute. It runs at normal priority, because a busy lender starves jobs in the same way. If the resident encoder takes ten times as long as the FFmpeg program, and 2 s, that replaces it for 5 minutes.
- **Test:** `TestFFmpegReplacesAResidentEncoderThatAlwaysHangs`.
