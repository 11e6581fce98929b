# Lost video packets stop browsers that play the source (open)

- **Found by** a model that had fixed [the same in MP4 files](mp4-after-lost-frames.md), on real processes. Release 0.4.0 stores the same slices, but was not run.
- **Symptom.** `push` sent MPEG-TS that lacked 7 transport packets about every 4 s, as SRT delivers a loss that outlasts its latency. In one run of 50 s in Chromium, every player got `PIPELINE_ERROR_DECODE` on the source. Shaka and the native player stopped for good, and the watch page, fixed to the source, stalled five times for 3.3 to 4 s. hls.js stalled for 1.5 s, and then played a rendition.
- **Cause.** The source keeps damaged slices, and frames whose references are missing. FFmpeg conceals both, so renditions are valid. Chromium treats both as fatal.
- **Not fixed.** Ingest already marks the damaged frames. These were considered, and none was built:

| Option | Obstacle |
| --- | --- |
| The repair of MP4 files, at ingest | It reads a run's later frames to choose its references, which a part cannot wait for. A segment's damaged first IDR picture becomes a gray GOP, also in the renditions, or a Dependent segment. Its frames of one tick need DTS that Media Source Extensions accept. |
| A skipped picture with the damaged frame's header | It covers neither IDR pictures nor frames that are lost whole, so a viewer would still stop at about every third loss. |
| Repeat the picture up to the next keyframe | Every loss freezes all renditions for up to a GOP. |
| List the highest rendition for a damaged segment in `source/filled.m3u8` | The most promising: no picture gets worse. That entry comes 3.7 s later than the source's, the owner must learn of the damage, and it needs a rendition. |

- **Test.** `TestSourceDecodesStrictlyAfterLostPackets` is expected to fail.
