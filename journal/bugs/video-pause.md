# Sound was cut and out of sync after a still screen

**Since 0.4.0.** Fixed: [the picture is repeated](../timeline-model.md#still-screens) (`TestSoundOfALongPauseIsKept`, `TestStillScreenOfAMinuteKeepsItsSoundAndRenditions`, `TestSegmentsContinueThroughAStillScreen`). The rest describes release 0.3.1.

- **Found by** an independent test of ingest, by a model.
- **Symptom.** After 6 s without video, 1.7 s of audio played 6 s from its picture, and 16 of 22 s were kept, without a warning.
- **Cause.** The pause was removed from the video as a jump, after part of its audio had been placed with the old offset. With B-frames, a PTS more than 4 s after its DTS counted as a jump too.
- **Fix.** A step during which the audio continues is a pause. It lasts up to 4 s, the rest is cut from both tracks, and the status warns. Only DTS decide what a jump is; the PTS of queued frames follow when the DTS reach it.
- **Cost.** Sound beyond 4 s of a pause is still cut, because each segment needs a picture. A kept pause lengthens its GOP, which may make segments dependent. [A GOP keeps 4 s of pauses](pause-exceeds-keyframe-limit.md).
- **Tried or rejected.** Not built: repeating the picture with generated H.264 frames would put pictures into the source that the publisher never sent, and needs unused picture order counts. Sending the last access unit again is exact only for an IDR or non-reference picture: after a repeated reference picture of x264, FFmpeg decoded the other 37 to 40 pictures of the GOP wrongly, in 10 of 10 cases. Lowering the DTS across the pause leaves a hole in players' video buffers.
- **Test.** `TestSparseVideoKeepsItsSound`, `TestValidStreamsKeepEveryFrameAndItsTime` (`-seeds 1000` runs 5,000 streams, and all pass). The sound that is still cut has two expected failures, `TestSoundOfALongPauseIsKept` and `TestSoundOfASecondPauseWithIntraRefreshIsKept`. With intra refresh, a pause keeps its segment from recovering, so consecutive pauses share one preroll and its 4 s. A budget of 8 s kept the second pause, but a gap of 3.5 s in the next refresh then [exceeded the preroll limit](gaps-exceed-refresh-preroll.md), so it was not kept. That was before a preroll could start at a refresh that spans segments.
