# Two stalls of a sender with late audio lost seconds of sound

**Since 0.4.0.** Fixed by [the timeline model](../timeline-model.md) (`TestLateAudioBetweenAShortAndALongStallStaysInSync`). The rest describes release 0.3.1.

- **Found by** an independent test of [another fix](pause-after-video-gap.md), by a model: 53 of 1,000 simulated streams.
- **Symptom.** Both tracks stall twice within about 2 s, and the audio lags or is sent in groups. The sound between the stalls played seconds late, and displaced as much later sound. A stall that a pause followed lost the pause's sound.
- **Cause.** The audio of the last picture before a stall counted as following that stall, so it waited for a window, and held back the frames behind it. After the second stall, those were placed by their arrival times, which a stall blurs by its whole length.
- **Fix.** Where no window has decided, timestamps count: audio that ends with the picture before a step keeps its offset, and audio that resumes with the video between two steps gets that video's offset.
- **Cost.** If the audio does not return from a stall, a segment waits longer by the audio's usual delay.
- **Test.** `TestLateAudioIsKeptThroughTwoStalls`, `TestQueuedAudioThatResumesLateAfterAStallIsKept`.

Simulated streams of 40 kinds, with seeds that were not used for tuning. A stream is damaged if over 0.15 s of its sound is lost or out of sync. "After" includes [the realignment of audio that is far behind](pause-after-video-gap.md).

| Streams | Damaged in 7cc7ae7 | After | Newly damaged | Damaged more |
| --- | --- | --- | --- | --- |
| 1,000 with late audio and two stalls | 207 (427 s) | 69 (31 s) | 0 | 0 |
| 26,000 valid ones, including those | 3,867 (9,665 s) | 3,099 (6,810 s) | 0 | 4, by up to 1 s |
| 14,000 with jumps | 4,614 (31,254 s) | 4,370 (29,992 s) | 0 | 9, by up to 16 s |

Starting every video step one frame later was tried first. It gained nearly as much, but newly damaged 6 of 16,000 streams. Applying the two rules without waiting for a window damaged 2 of 92,000.

## Still open

Mostly under 1 s of sound is still lost or out of sync at 5 fps, with audio that is nearly 1 s late, or if the first stall is shorter than 1 s (`TestLateAudioBetweenAShortAndALongStallStaysInSync`, an expected failure).
Matching steps that the timeline keeps was tried too. It left one valid stream with a rising latency 1.9 s out of sync for 16 s.
