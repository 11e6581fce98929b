# A late save made a short successor discard its stream

- **Symptom.** `TestReplacedSRTStreamKeepsTheFramesAfterAStall` failed once in CI, after 20 passes: the RTMP successor's only segment was not saved. No release has the bug.
- **Cause**, by reading. An SRT stream's segments are saved one latency after they arrive, and each save counted as delivery. With a latency of 2 s, the silent incumbent looked live for 4 s, which is when a standby begins to discard.
- **Fix.** A stream tells a successor to discard only while its server reports arriving media.
- **Test.** The scenario "a save of earlier media" of `TestSessionScenarios`, which fails without the fix.
