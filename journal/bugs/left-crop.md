# A left crop in the SPS gave wrong renditions

- **Found by** an independent test of workers, by a model.
- **Symptom.** With x264's `crop-rect=16,0,16,0`, renditions by FFmpeg 5.1 showed the cropped columns, and differed from the source by 29 levels. Two such workers got one with FFmpeg 9.0, whose pictures were right, quarantined.
- **Cause.** libavcodec rounds the left crop down to keep rows aligned in memory. FFmpeg 9.0 does not show that.
- **Fix.** Encodes and checks decode with `-flags unaligned`.
- **Cost.** On such a source, earlier workers with FFmpeg 5.1 now disagree with upgraded ones too, and can get them quarantined.
- **Test.** `TestRenditionsOmitCroppedColumns`.
