# Sound lost its sync after a jump in one track

**Since 0.4.0.** By [the timeline model](../timeline-model.md), a forward jump of up to 10 s is followed with a warning, because lost frames have the same timestamps (`TestForwardJumpOfOneTrackIsFollowedWithAWarning`, `TestSmallJumpInANumberedSegmentIsFollowedWithAWarning`). The rest describes release 0.3.1.

- **Found by** the project's own tests, written by a model.
- **Symptom.** Of 1,000 simulated publishers with still periods, 414 stayed out of sync after a jump in the video, and 159 after one in the audio. Jumps under 1.25 s were missed in up to 78.
- **Cause.** One frame's skew was compared with the mean skew, which audio that is sent in groups blurs by up to 0.4 s.
- **Fix.** Each step proposes the correction that undoes it, and the peak skew of the next second decides. [The design and its numbers](../input-repair.md#realigning-by-arrival).
- **Cost.** A segment may wait up to 2 s for that decision, only after a step.
- **Test.** `TestRandomPublishersStayInSync`, `TestSoundAndPictureStayTogether`.

## Numbered segments

A forward jump of the audio under 2 s was taken for a loss, filled with silence, and left the sound late. A gap of over 1 s is now refused if the audio has
all the samples for its video (`TestSoundAndPictureStayTogether`).

## Still open

| Case | Why | Expected failure |
| --- | --- | --- |
| The publisher's muxer sorts by timestamp | A forward jump gives the same bytes at the same times as lost frames, so any correction would damage a valid stream. FFmpeg clamps a backward jump, as it does the overlap of concatenated files, where the timestamps are right. | `TestSortedJumpIsRealigned` |
| A jump up to 1 s in a numbered segment, or up to 2 s between two | Muxers group audio by 0.4 s, so a segment's tracks differ that much anyway, and a false refusal ends a broadcast. | `TestSmallJumpInANumberedSegmentIsRefused` |
| A jump in a stream with still periods: 9, 9 and 13 of 500 new seeds in three of the cases | The order of arrival is exact only between evenly spaced frames. | `TestJumpDuringAStillScreenIsRealigned` |
| A jump of up to 1 s near [a change of the latency](jump-during-latency-change.md): a forward one, or a backward one that just cancels that change | A sender that drops a part of its backlog sends the same, and so do a drifting clock that steps back and a delay that ends. Version 0.3.0 realigned more of these jumps, and damaged those streams. | `TestJumpOfADelayedTrackIsRealigned` |

## Compared with 0.3.0

The segmenters of 0.3.0 and dfb2bac got the same simulated streams, 400 of each of 40 kinds. A stream is damaged if over 0.15 s of its sound is lost or out of sync.
Only the first two kinds below lose more seconds than in 0.3.0, but most kinds have single streams that are worse.

| Kind | Damaged in 0.3.0 | In dfb2bac | Worse than in 0.3.0 |
| --- | --- | --- | --- |
| A jump near a gradual delay | 44 (905 s) | 58 (1,050 s) | 29 |
| A sudden delay near an audio loss | 17 (45 s) | 10 (69 s) | 5 |
| A gradual delay, a video loss and a stall | 58 (459 s) | 37 (267 s) | 24 |
| A jump near a long pause with a dropout | 396 (5,514 s) | 206 (1,996 s) | 32 |
| A forward jump of the video, with still periods | 273 (5,146 s) | 256 (2,092 s) | 30 |
