# A video pause in a long GOP disconnected the publisher

- **Found by** an independent test of [the fix for video pauses](video-pause.md), by a model. No release had it.
- **Symptom.** With `-g 250` and two pauses of 4.5 s, or `-g 360` and one, the stream ended with "keyframe interval is at least 15.03 s".
- **Cause.** Up to 8 s of pauses were kept in a GOP and counted towards the limit, but an encoder counts its GOP in frames.
- **Fix.** Pauses do not count. A GOP keeps 4 s of them, besides one that ends at an IDR picture, and the owner accepts a preroll of 19 s instead of 16 s.
- **Cost.** A second pause in a GOP loses all of its sound, as in 0.3.0. While an owner still runs 0.3.0, a pause in a GOP of over 12 s may be refused.
- **Rejected.** A budget from the length of earlier GOPs: the first GOP has none, and scene cuts hide the encoder's limit.
- **Test.** `TestPausesDoNotCountTowardsTheKeyframeLimit`, `TestPrerollHoldsTheLongestGOPWithAPause`.
