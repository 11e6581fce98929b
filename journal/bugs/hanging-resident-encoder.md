# A resident encoder that always hangs is not replaced

- **Showed:** in an independent test, the program was replaced by `sleep` after the worker's self-test. All 14 entries of its channel were gaps, and the worker logged no warning.
- **Cause:** the server cancels each job before the encoder's timeout, and `attributeFailure` examines no cancelled job.
- **Open.** A busy lender starves jobs in the same way, so a self-test after several cancelled jobs has to run at normal priority, and needs a limit on how often it takes the lender's CPU time.
- **Test:** `TestFFmpegReplacesAResidentEncoderThatAlwaysHangs`, an expected failure.
