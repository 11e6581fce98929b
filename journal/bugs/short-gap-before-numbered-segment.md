# A short video gap before a numbered segment becomes a discontinuity

**Since 0.4.0.** This is the stated contract, and the status warns when the next segment shows the gap (`TestShortVideoGapBeforeANumberedSegmentIsReported`). No estimate can fix it. These first segments both have 93 frames at 30 fps and 4 s of audio: one before a video gap of 0.9 s, which lasts 4 s, and one whose audio is muxed 0.9 s ahead, which lasts 3.1 s.
Only the next segment tells them apart, and waiting for it would list every segment 4 s later. `TestNumberedSegmentIncludesAShortVideoGapAtItsEnd` is expected to fail. The rest describes release 0.3.1.

- **Found by** an independent test of the media fixes, by a model, as a lead. It repeated on real processes, with segments that FFmpeg had cut.
- **Symptom.** The video stopped 0.7 s before a keyframe, and the audio continued. That segment of 4 s was listed as 3.3 s, before a discontinuity. With B-frames, a gap of 1.4 s did the same. Every frame is stored.
- **Cause.** A segment's duration is listed before the next one arrives. The audio decides it only for a gap of [over 1 s, or 2 s with B-frames](numbered-segment-ends-in-gap.md), and an error of over 0.5 s is a discontinuity.
- **Tried.** A threshold of 0.5 s fixed the first case. But it gave a discontinuity to a correct stream whose audio is muxed 0.9 s ahead, since its first segment looks the same; see `TestLeadingAudioDoesNotLengthenANumberedSegment`.
- **Workaround.** Send `exact_duration`, as `push` does, or a continuous stream.
- **Test.** `TestShortVideoGapBeforeANumberedSegmentIsNoDiscontinuity`, an expected failure.
