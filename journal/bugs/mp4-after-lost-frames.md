# An MP4 file with lost frames stopped in Chromium, or showed gray

- **Found by** playing the ingest tests' inputs as MP4 files in Chromium, by a model.
- **Symptom.** With 7 of each 150 transport packets lost before ingest, Chromium ended with `PIPELINE_ERROR_DECODE`. FFmpeg concealed the damage. After a seek into the time of lost frames, Chromium showed gray until it played.
- **Cause.** The file had the source's damaged slices, and frames whose references were missing. Chromium treats both as fatal. The gray picture was the [generated IDR picture](mp4-shows-pictures-before-recovery.md).
- **Fix.** Only the continuity counters show the damage, and stored segments have new ones. So ingest marks a damaged frame with an SEI message, unless it [replaces it](lost-packets-stop-browsers.md), and removes the remains of a frame whose start was lost. A numbered segment with either is repaired.
  A file omits the marked frames. After each missing reference frame, it has a P picture that copies the last intact one and resets the decoder (`memory_management_control_operation` 5). Further copies give the later frames the references that they name, as at a file's start. Each lasts one tick.

| Option | Result |
| --- | --- |
| Copy the frames (FFmpeg's muxer, on the same inputs) | Chromium failed on 24 of 24 files. FFmpeg's concealment has 18.4 dB against the original. |
| Hold the picture until the next keyframe | Not built: with a loss in every GOP, little video would remain. |
| Drop the damaged frames at ingest | Not built: players and workers that conceal would lose the intact part too. |
| Mark frames whenever a stored segment is read | Not built: fallbacks that servers derive from it would differ between releases. |
| **Omit them, and generate the references** | Chromium played 48 of 48 files, each after three seeks. 18.4 dB. |

The inputs have eight settings of x264, with B-pyramids, slices, MBAFF, open GOPs and intra refresh. FFmpeg decoded 40 loss patterns of each without a message. No hardware decoder was tried.

- **Cost.** A file lacks the intact macroblocks of a damaged frame, and its captions. A recovery point after a loss is no sync sample. Segments that 0.4.0 stored have no marks.
- **Still open.** The counter has 4 bits, so the loss of a multiple of 16 video packets has the bytes of a valid stream, apart from the slice data. So has damage before the muxer. Finding these needs a decoder of CABAC and CAVLC on the servers.
- **Tests.** `TestFileDecodesStrictlyAfterLostTransportPackets`, `TestSeekIntoLostTimeShowsAPictureOfTheSource` and `TestCountersThatShowNoLossMarkNoFrame`. `TestFileDecodesStrictlyAfterALossOf16Packets` and, for the segments of 0.4.0, `TestFileDecodesStrictlyAfterUnmarkedLosses` are expected to fail.
