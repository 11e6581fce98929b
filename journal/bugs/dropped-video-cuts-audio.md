# Dropped video frames cut continuous audio

- **Found by** an independent test of ingest, by a model. Version 0.3.0 failed too.
- **Symptom.** 2.5 s of sound were cut if the video lacked them 0.8 s after a stall, and 1.7 s if a sender dropped that much backlog of video.
- **Cause.** The audio counted as missing, so the gap was removed as a jump. In the first case, the step of the earlier stall still waited. In the second, the lead that the backlog had caused was subtracted.
- **Fix.** Audio that agrees with the video is mapped before the decision, and the lowest lead so far is subtracted.
- **Cost.** After a backlog, a jump of the video alone that is no longer than that backlog counts as dropped frames.
- **Test.** `TestVideoLossAfterAStallKeepsItsAudio`, `TestDroppedVideoBacklogKeepsItsAudio`.
- **Second fix.** Audio that was 1 s late and sent in groups still lost up to 0.75 s. The wait for audio is measured in the video's time, so a dropped backlog ended it at once.
  Such a gap no longer counts. If the audio has really stopped, that segment waits longer by the gap (`TestDroppedVideoBacklogKeepsLateAudio`; the second test passes 3,000 seeds).
