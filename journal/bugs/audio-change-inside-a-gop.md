# A change of the audio format inside a GOP replaces sound with silence

- **Found by** an independent test of clients, by a model.
- **Symptom.** A stream changed from stereo to mono between keyframes. Silence replaced 1.7 s with a GOP of 2 s, 8.6 s with one of 10 s, and in low latency 3.7 s, past the next keyframe.
- **Cause.** A GOP has one audio configuration, which was that of its start. A segment with parts did not end for a change at all.
- **Fix.** A segment with parts ends at the next keyframe, as others do. A GOP takes the configuration that has most of its sound in the segment or part that starts it (`segmenter/audiochange.go`).
  The GOP's other frames are converted to it, with [the decoder and encoder of MP4 files](../mp4-audio.md), which gained downsampling and a downmix (`aac.Converter`). So are those of a numbered segment.
  An encoded block overlaps the next, so a segment or part that ends in converted sound waits for two more frames. Converting in parts then gives the same bytes as one conversion.
- **Rejected** by reasoning, and not built:

| Option | Why not |
| --- | --- |
| Both configurations in one segment | hls.js reads the configuration once per discontinuity, so it would decode another sample rate with the wrong tables. |
| A discontinuity at the change | A new initialization segment makes Media Source Extensions discard video up to the next keyframe, and a job gets no preroll across it. Lost pictures would replace lost sound. |
| The same, with the GOP's earlier frames as a preroll | It [shows the keyframe again](fallback-part-shows-keyframe.md), and puts up to 15 s of bytes into one segment and its renditions. |
| The sound in the next segment, before its keyframe | Players align a discontinuity with its earliest sample, which leaves a hole in each track. |

- **Cost.** A server spends about 30 ms of CPU per second of stereo, until the next keyframe. That sound has up to 240 kbit/s per channel, and of HE-AAC only the core. Frames of AAC Main that use prediction still become silence, which is counted.
  In low latency, the first part after a change can be short, which HLS allows for an independent one.
- **Tests.** `TestAudioChangeInsideAGOPLosesNoSound` and `TestPartsLoseNoSoundAtAnAudioChangeInsideAGOP` compare the decoded samples with the tone at their PTS. Also `TestRepairConvertsAudioInAnotherFormat` and `TestConversionInPartsEqualsOneConversion`.
