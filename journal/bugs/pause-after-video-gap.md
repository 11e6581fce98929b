# A long pause soon after another video gap lost its sound

- **Found by** the developer of [the fix for a single pause](dropout-in-long-pause.md#audio-that-returns-after-the-pause), a model. Version 0.3.0 had it too.
- **Symptom.** If a pause of over 4 s began within 4 s of another gap, and its audio stopped in the first half, that audio was lost.
- **Cause.** That fix excluded such pauses, because a video jump that counted as a pause could lose many seconds of later sound. Such a jump leaves the audio far behind. Each further gap opened a step, and audio that preceded an open step was never realigned.
- **Tried** in e347978. Audio that was 1.5 s further behind than ever before was realigned during open steps too, and the exclusion was removed.
- **Result.** Of 1,200 new simulated streams with still periods and a video jump, 17 lose more sound, by up to 3.6 s, and 363 lose less: 815 s in all instead of 1,637. None of 8,200 streams of 38 other kinds got worse.
- **Undone.** An independent test of that fix, by a model, found a valid stream that newly lost 2.9 s of sound: both tracks stall twice, and some earlier audio arrives after each stall. The skew probably included the open step itself.
- **Redone.** The realignment is back, for frames whose timestamps also precede the step by that much. `TestLateAudioIsKeptThroughTwoStalls` fails without that condition. By itself, it improved 165 of 60,000 simulated streams, and made one damaged stream worse.
- **Fix and cost.** Removing the exclusion as well improved 1,186 of 26,000 valid streams and made 1 worse. Of 14,000 with jumps, it improved 456 and made 29 worse, by up to 16 s; one of those had been intact. When the video returns, such a jump has sent the same frames as a pause, and valid timestamps take precedence.
- **Tests.** `TestAudioThatStopsInALongPauseSoonAfterAnotherGapIsKept`, `TestAudioThatStopsInALongPauseDirectlyAfterAnotherGapIsKept`, `TestVideoJumpThatCountsAsAPauseKeepsLaterAudio`.
