# Jumps in quick succession got a segment refused

- **Found by** `FuzzTimestamps`, run by a model. No real encoder has shown it.
- **Symptom.** After over 100 keyframes that each followed a jump within milliseconds, a server refused a segment from `push` with 400.
- **Cause.** Each jump started a segment of 5 ms, and each segment got a silent frame of 21 ms, so the audio ran over 2 s ahead.
- **Fix.** A jump within 0.25 s of a discontinuity starts no segment. The timestamps are continuous in either case.
- **Cost.** None.
- **Test.** `TestJumpsInQuickSuccessionLeaveValidSegments`.
