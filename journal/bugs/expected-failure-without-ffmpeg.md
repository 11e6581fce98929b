# `make test` failed without FFmpeg

- **Found by** a model that added a test of a known issue.
- **Symptom.** Tests that are expected to fail and need FFmpeg reported that their bug was fixed.
- **Cause.** `ExpectFailure` took its child's skip for a pass.
- **Fix.** It passes the skip on. In CI a missing program is still a failure.
- **Test.** `TestSkippedBodySkipsItsTest`.
