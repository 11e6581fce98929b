# Lost video packets stopped browsers that played the source

- **Found by** a model that had fixed [the same in MP4 files](mp4-after-lost-frames.md), on real processes. Release 0.4.0 stores the same slices, but was not run.
- **Symptom.** `push` sent MPEG-TS that lacked 7 transport packets about every 4 s, as SRT delivers a loss that outlasts its latency. In one run of 50 s in Chromium, every player got `PIPELINE_ERROR_DECODE` on the source. Shaka and the native player stopped for good, and the watch page, fixed to the source, stalled five times for 3.3 to 4 s. hls.js stalled for 1.5 s, and then played a rendition.
- **Cause.** The source kept damaged slices, and frames whose references were missing. FFmpeg conceals both, so renditions were valid. Chromium treats both as fatal.
- **Fix.** For a stream of MPEG-TS, the demuxer follows the decoder's reference frames (`h264.Concealer`). A damaged frame becomes a skipped picture with its timestamps, also an IDR picture.
  Up to the next IDR picture, later frames are renumbered without a gap. A slice header that names a missing frame gets the latest earlier one, and its marking removes only frames that exist. A stream without a loss is unchanged.

| Option | Result |
| --- | --- |
| The repair of MP4 files, at ingest | Not built: it reads later frames to choose its references, which a part cannot wait for. |
| Only a skipped picture with the damaged frame's header | Not built: it covers neither IDR pictures nor frames that are lost whole. |
| Repeat the picture up to the next keyframe | Not built: every loss would freeze all renditions for up to a GOP. |
| List the highest rendition for a damaged segment | Not built: it comes 3.7 s later, and may be shed. |
| **Replace the frame, and edit later headers** | No player had an error, in one run for each latency mode. The watch page and hls.js did not stall. At one of five frames that were lost whole, Shaka stalled for 1.5 s and the native player skipped 2 s. |

FFmpeg decoded 30 loss patterns of each of nine x264 settings without a message. On 18 of them the pictures have 27.5 dB against the original, and 25.9 dB with FFmpeg's concealment. No hardware decoder was tried.

- **Cost.** A damaged frame loses its intact macroblocks. A damaged keyframe joins two short GOPs, or [repeats the previous one](concealed-keyframe-joins-gops.md). Following the references takes 64 µs per second of 60 fps (`BenchmarkLiveDemuxer`, one run).
- **Tests.** `TestSourceDecodesStrictlyAfterLostPackets`, `TestLiveVideoDecodesStrictlyAfterLostPackets` and `TestLiveDemuxerSurvivesLossesWithWrongBytes`.

## Still open

These frames stay as they arrived, and are marked for MP4 files:

- A damaged keyframe that starts a stream, changes its SPS, or follows a GOP of over 4.5 s and cannot repeat an IDR picture. No earlier picture can replace the first (`TestSourceDecodesStrictlyAfterALossInItsFirstKeyframe`, an expected failure).
- Those of numbered segments from other muxers, since a new numbering would have to continue in the next request (`TestNumberedSegmentDecodesStrictlyAfterLostPackets`, an expected failure).
- Those with field pictures, long-term references or `pic_order_cnt_type` 1, and those before the next IDR picture after a start at a recovery point or after frames that the publisher omitted.

The loss of [a multiple of 16 packets](mp4-after-lost-frames.md) is not detected. Some muxers count wrongly, and joined files restart their counters. So a skip also counts as none if most counters skip, if the PES packet has its declared length, if it restarts at 0 in every PES packet (`TestWrongCountersChangeNoLiveFrame`), or [at a join](joined-files-lose-intact-frames.md).
