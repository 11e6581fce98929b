# Sound that is dated at the end of a capture stall is lost

**Since 0.4.0.** By [the timeline model](../timeline-model.md), the frames are kept, follow their timestamps, and get a warning (`TestAudioBurstAfterACaptureStallIsKeptAtItsTimestamps`). The rest describes release 0.3.1.

- **Found by** an independent test of [two bursts](two-audio-bursts.md), and a comparison of releases, both by a model. Version 0.3.0 loses as much in total, but does better in 11 of 200 streams; the traced ones had two stalls in quick succession.
- **Symptom.** A publisher dates audio by the wall clock, and reads a stall's audio at once. In MPEG-TS most of that audio is lost. Over RTMP it is late, and a frame can be lost.
- **Cause.** The forward step comes first, and the overlaps follow. The repair of bursts pairs overlaps only with a later step.
- **Tried.** Moving overlapping frames back into the gap before them, in 250 simulated streams with stalls, and 250 with bursts and real losses:

  | When | Seconds lost after stalls | Streams that got worse: stalls; losses |
  | --- | --- | --- |
  | Never | 107 | |
  | If no overlap preceded the gap | 56 | 3; 0 |
  | Unless the gap ended a burst | 3 | 76; 90 |

  A real loss before a burst looks the same, and if the video stalled too, its frames stay at the stall's end. Both put the sound up to 0.9 s before its pictures, so neither was kept.
- **Test.** `TestAudioBurstAfterACaptureStallIsKept`, an expected failure.
