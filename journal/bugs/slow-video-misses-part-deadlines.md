# In low latency, slow video missed its deadlines on idle workers

- **Found by** two independent tests, of media and of workers, by models. The bitrate was a lead from reading the code.
- **Symptom.** At 10 fps with B-frames, 8 of 10 segments of 360p30 were gaps. While 30 fps fell to 3.75 fps, so were those of 160p30.
  And a stream whose first part had 4 fps kept that rate control when 30 fps resumed, so the server refused its parts as oversized.
- **Cause.** A pipeline holds back up to 17 frames, and x264 divides its bitrate by a frame rate, both fixed at the segment's first part. A deadline allows for two further parts, and a size limit for a part's seconds.
- **Fix.** A stream whose two parts would hold too few frames has no lookahead and no B-frames. Where the rate falls to that, or exceeds that of the rate control by 30%, the worker ends its pipeline
  between two runs of B-frames, which releases the held frames, and starts another with an IDR picture (`ffmpeg/partfeed.go`). The lease, the scheduler and the protocol are unchanged.
- **Rejected.** Deadlines that count frames: eight frames at 3.75 fps take 2.1 s more, which players' hold-back of 3.25 s does not cover beside the usual delay.
- **Cost.** Below 17 fps, or 12 fps in a rendition that omits frames, low latency needs 12 to 17% more bitrate for its quality, by [an earlier measurement](../streams.md). In 24 cases of stills and motion at 10 to 72 kbit/s, the largest difference from the source rose by at most 1.2 levels, and the verifier accused none. Each change of the pipeline costs an IDR picture, and decoding from the keyframe again.
- **Remains.** Frames per part that suffice, measured by withholding the third later part:

| Source | Resident encoder | FFmpeg program |
| --- | --- | --- |
| No B-frames | 1 | 2 |
| Runs of three B-frames | 4 | 6 |

  Below that, a rendition can miss parts. The lowest has 0.7 s more, and had no gap on real processes through 12 s at 6, 3.75 and 1 fps with B-frames (one run each, resident encoder). A frame's rank is known only when the DTS reach it, and the decoder then holds two more.
  Viewers then get the fallback.
- **Tests.** `TestPartNeedsOnlyTwoLaterPartsAtALowFrameRate`, `TestStreamWithASlowFirstPartKeepsItsBitrateWhenTheMotionResumes` and `TestSuccessorKeepsEveryFrameOfEachOutput`.
  `TestPartNeedsOnlyTwoLaterPartsAtFourFPSWithBFrames` is expected to fail.
