# A takeover by `push` repeated timestamps

- **Found by** an independent test of publishers under faults, by a model.
- **Symptom.** The previous publisher saved a segment between the request for the timeline and index 0. Timestamps then went back by 4 s.
- **Cause.** [The fix for streams](takeover-repeats-timestamps.md) did not cover numbered segments, which the server stores unchanged.
- **Fix.** `push` asks for the same check with `must_continue`, and shifts its timestamps after a 412, up to three times. Earlier releases ignore the parameter.
- **Cost.** One more upload in such a race.
- **Test.** `TestTimestampsContinueInATakeoverByPush`.
