# After an intro without audio, the sound was early for the rest of the broadcast

- **Found by** an independent test of delivery and `push`, by a model.
- **Symptom.** `cat intro.ts match.ts | sparecast push`, where the intro has 6 s and no audio: the sound was 6 s early to the end, and 188 of 751 audio frames were missing.
- **Cause.** The video's clock steps back at the second file. The segmenter took a step for a common one only if the audio stepped back too, and a track's first frame has no step. So it moved the video alone.
  The same happened if the first file's audio ended early, and the second's timestamps continued at or after that end.
- **Fix.** A frame that starts the audio, or resumes it after over 1 s, is compared with the video's position at its arrival, on both clocks. A first frame takes the new clock unless the former fits it by over 1 s better. A resuming one needs the new clock within 1 s.
  Such a frame can also arrive just before the video's step. So if it lies in the past, it waits for 1 s of video, unless a backlog follows it or its segment would time out.
- **What failed.** Waiting for every late frame after an absence delayed the segments after withheld audio by 0.6 s more than `TestWithheldAudioIsDroppedOnlyFromPublishedSegments` allows. Waiting only after a gap in the timestamps left 5 of 3,000 simulated streams wrong.
- **Cost.** Audio that starts late and stays behind delays one segment by up to 1 s.
- **Test.** `TestClockThatRestartsAfterASilenceKeepsTheSound`, also with parts. It passed 3,000 seeds, and keeps 102.
