# Open: a broadcast that resumes inside a GOP after its end tag

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `push` with a 12 s keyframe interval was paused for 35 s. The one or two entries before its next keyframe were `input` gaps, and their source could not be decoded.
- **Cause.** A new window drops the ended one, which holds the keyframe, and accepts a dependent segment.
- **Fix.** None yet.
- **Cost.** None.
- **Tried or rejected.** Nothing was built. Keeping the old GOP helps only until the ended window expires. A refusal would end the broadcasts of today's publishers, so it needs a new answer on which they skip to the next keyframe.
- **Test.** `TestBroadcastThatResumesInsideAGOPKeepsItsPreroll`, which is expected to fail.
