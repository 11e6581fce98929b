# A long pause soon after another video gap loses its sound (open)

- **Found by** the developer of [the fix for a single pause](bug-dropout-in-long-pause.md#audio-that-returns-after-the-pause), a model. Version 0.3.0 had it too.
- **Symptom.** If a pause of over 4 s began within 4 s of another gap, and its audio stopped in the first half, that audio was lost.
- **Cause.** That fix excluded such pauses, because a video jump that counted as a pause could lose many seconds of later sound. Such a jump leaves the audio far behind. Each further gap opened a step, and audio that preceded an open step was never realigned.
- **Tried** in e347978. Audio that was 1.5 s further behind than ever before was realigned during open steps too, and the exclusion was removed.
- **Result.** Of 1,200 new simulated streams with still periods and a video jump, 17 lose more sound, by up to 3.6 s, and 363 lose less: 815 s in all instead of 1,637. None of 8,200 streams of 38 other kinds got worse.
- **Undone.** An independent test of that fix, by a model, found a valid stream that newly lost 2.9 s of sound: both tracks stall twice, and some earlier audio arrives after each stall. The skew probably included the open step itself.
- **Tests,** expected to fail. `TestAudioThatStopsInALongPauseSoonAfterAnotherGapIsKept`, `TestAudioThatStopsInALongPauseDirectlyAfterAnotherGapIsKept`, `TestVideoJumpThatCountsAsAPauseKeepsLaterAudio`.
