# Lost frames moved the sound while one track was delayed

**Since 0.4.0.** Fixed by [the timeline model](../timeline-model.md): no order of arrival moves valid frames (`TestLossAtASuddenLatencyChangeMovesNoAudio`). The rest describes release 0.3.1.

- **Found by** an independent test of ingest, by a model. Version 0.3.0 passed that case.
- **Symptom.** An RTMP sender delayed its video by up to 1 s and lost 0.5 s of audio. The sound was 0.5 s early to the end. About half of such simulated streams had moved frames.
- **Cause.** After any step, an unusual skew was corrected, even if the step had taken its time to arrive, or pointed the other way. A gradual recovery then widened the usual range, so nothing undid the correction.
- **Fix.** Forward steps justify a correction only if they took too little time for a loss, do not cancel each other, and have the direction of the change, and if the skew was steady before. A correction ends when the uncorrected skew is usual again.
- **Cost.** A jump of up to 1 s is missed if it coincides with a loss or a changing latency. Of 900 small video jumps in streams with still periods, 19 are missed instead of 13.
- **Test.** `TestLossDuringALatencyChangeMovesNoAudio`, `TestFalseCorrectionEndsWithTheLatency` (all pass with `-seeds 500`).

## Long losses

- **Found by** an independent comparison of releases, by a model: 7 of 80 seeded RTMP streams with delays and losses came out worse than in 0.3.0, with the sound up to 0.6 s off for 20 s.
- **Cause.** The latency rose while seconds of frames were missing. A loss in both tracks counted as invalid timestamps, and a keyframe inside a loss as a still period. Either allowed any correction.
- **Fix.** Both exemptions are gone. Forward steps justify a correction only if the sum of the early ones can explain the size of the change.
- **Cost.** A jump under about 1.5 s is missed if it falls into a loss or a still period in which only keyframes arrive: 7 of 150 small video jumps with still periods, instead of 5.
- **Test.** `TestLongLossDuringALatencyChangeKeepsTheSync` (2 of 800 seeds still fail, none of the default 80), `TestTwoCloseJumpsOfTheVideoAreRealigned`.

The segmenters of four commits got the same simulated streams, 400 of each kind, with up to four faults each. These have more than 0.15 s of sound lost or out of sync:

| Kind | 90693ca | 0.3.0 | f40ed0a | Fixed | Of those, worse than 0.3.0 |
| --- | --- | --- | --- | --- | --- |
| Gradual delay; the sender drops frames but no keyframe | 112 | 10 | 43 | 0 | 0 |
| The same with overlapping losses of either track, 10 to 60 fps, MPEG-TS | 109 | 28 | 38 | 9 | 4 |
| The same with a sudden delay | 108 | 39 | 124 | 25 | 15 |
| Jumps of the video | 400 | 81 | 28 | 28 | 9 |
| A jump inside a loss | 400 | 331 | 172 | 172 | 3 |
| A jump while a track is delayed | 400 | 69 | 155 | 157 | 118 |

The last row has [a later fix](jump-during-latency-change.md).

## Sudden changes

- **Found by** that comparison. Over RTMP, video that became 0.85 s late inside an audio loss of 1.6 s left the sound that much early. So did video that returned 0.5 s late from a pause with a dropout.
- **Cause.** A step that arrived a third of its length early counted as a jump. So did a dropout in a pause, if the audio then led by over 0.25 s.
- **Fix.** A change of the skew up to 1 s must equal a step that took no time, or two thirds of the steps' sum. The audio may lead by 1 s after a pause.
- **Cost.** A jump of up to 1 s inside a loss or pause has the same order of arrival, and is missed more often. Valid timestamps take precedence.
- **Test.** `TestSuddenLatencyChangeInALongLossMovesNoAudio`, `TestVideoThatReturnsLateFromAPauseWithADropoutStaysInSync`.

Seconds lost or out of sync in 400 streams of each kind, with seeds that were not used for tuning:

| Kind | Valid | 0.3.0 | Before | After | Streams that got worse |
| --- | --- | --- | --- | --- | --- |
| Sudden delay, losses | Yes | 506 | 332 | 143 | 0 |
| Sudden delay, pause with a dropout | Yes | 2,647 | 1,981 | 892 | 0 |
| Delay of up to 2.8 s within 3 s, losses | Yes | 1,009 | 101 | 85 | 1, from 14 to 15 s |
| A jump inside a loss | No | 7,584 | 2,199 | 2,746 | 24 |
| A jump in a pause with a dropout | No | 5,140 | 3,172 | 3,330 | 9 |

Ignoring every small jump near a loss was tried too. It saved 2 more valid streams of 400, missed 42 more jumps, and failed `TestRandomPublishersStayInSync`.

## Still open

If the latency changes suddenly by about the length of the loss or during a still period, if losses of both tracks overlap in part, or if a group of audio hides the loss, the frames can arrive in the order of a jump.
The sound is then moved until the latency ends (`TestLossAtASuddenLatencyChangeMovesNoAudio`). A wall clock would not settle it: a sender that stalls, and dates one track by the clock and the other by counting, sends the same bytes at the same times, and needs the correction.
