# A broadcast resumed inside a GOP after its end tag

- **Found by** an independent test of the clients, by a model.
- **Symptom.** `push` with a 12 s keyframe interval was paused for 35 s. The one or two entries before its next keyframe were `input` gaps, and their source could not be decoded.
- **Cause.** A new window drops the ended one, which holds the keyframe, and accepts a dependent segment.
- **Fixed for `push`**, and for any publisher that does as it does. It marks such a segment with `needs_preroll`, and the owner answers 412 if it would start a window. `push` then sends the GOP again, under new indexes.
  After a pause of 36 s, FFmpeg decoded every listed frame in 4 of 4 trials; before, 120 or 240 were undecodable in each.
- **Cost.** The new playlists repeat up to 19 s of the ended ones, with their timestamps, and `push` keeps one GOP in memory.
- **Rejected.** Keeping the old GOP helps only until the ended window expires. Skipping to the next keyframe loses frames.
- **Fixed for all in 0.4.0.** The owner sees itself that a segment starts inside a GOP, so it needs no parameter to answer 412. A publisher that ignores the answer may skip the refused indexes, so its broadcast continues at the next keyframe. A stream's server skips such segments.
- **Tests.** `TestPushThatResumesInsideAGOPRepeatsItsPreroll`, `TestBroadcastThatResumesInsideAGOPListsNothingBeforeItsNextKeyframe`, `TestStreamSkipsSegmentsWhosePrerollHasExpired`.
