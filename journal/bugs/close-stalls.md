# Two close stalls lost sound and played some of it out of sync

- **Found by** an independent test of ingest, by a model.
- **Symptom.** At 5 fps, stalls of both tracks 1 s apart lost 4 s of sound, and played 1 s of it 4 s from its picture. Version 0.3.0 failed about 7% of simulated pairs of stalls.
- **Cause.** The audio after the first stall still waited for evidence when the second one changed the video's offset, and was then mapped by a guess.
- **Fix.** Before the offset changes, waiting frames are mapped if their timestamps agree with the video that they arrived with.
- **Cost.** If the audio alone jumps by under 1 s just before the video does, the frames in between keep that error.
- **Test.** `TestRepeatedStallsOfBothTracksStayInSync` (`-seeds 300` runs 1,500 streams, and all pass).
