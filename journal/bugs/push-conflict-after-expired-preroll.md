# During an upgrade, `push` exited with 409 after a 412

- **Found by** an independent test of [the fix for a resumed GOP](resume-inside-gop.md), by a model. No release has it.
- **Symptom.** With one server of 0.3.0, 5 of 40 pushes that were cut off for 35 s exited with an error.
- **Cause.** `push` took 412 as proof that the index was free. The older server ignores `needs_preroll`, and saved a parallel attempt under that index.
- **Fix.** After 409 for the index that got 412, `push` repeats the GOP from the next index, if the server expects that one. Any other conflict is still final.
- **Cost.** The segment that the older server saved stays listed without its keyframe, as in 0.3.0.
- **Test.** `TestPushContinuesIfAnotherAttemptSavesTheRefusedSegment`.
