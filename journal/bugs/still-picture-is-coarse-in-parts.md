# Still pictures were blocky in low latency, and some keyframes gray

- **Found by** an independent test of workers, by a model.
- **Symptom.** From its second segment on, 160p30 of a test card was 7.7 levels off at 32x20, where a check allows 5. Standard latency had 1.3.
- **Cause.** The source's low bitrate lowers the rendition's cap. A whole job then gets credit for its keyframe and a quantizer limit. A stream is leased at its first part, for which the encoder made no estimate, so it got neither.
- **Fix.** The first part's frames are extrapolated to a segment with one keyframe. A stream's buffer is limited to what a server accepts in one part, since a still picture may turn into noise after that estimate.
  A stream follows the source's keyframes, and the later ones find the buffer half full, so a still picture's quantizer stops at 46.

| Largest difference, in levels, of 4 s of a still card at 12 kbit/s | |
| --- | --- |
| Before | 9.3 |
| With the estimate | 5.2, at the second keyframe |
| With the lower quantizer limit too | 4.0 |
| A whole job | 3.0 |

  The finder's script now has 2.3 to 2.7.
- **Cost.** That card takes 16 kbit/s under a cap of 12. A segment that starts still and then moves keeps the settings of a still picture.
- **Tests.** `TestStreamOfAStillPictureStaysCloseToItsSource`. `TestStreamWhoseStillPictureTurnsIntoNoiseStaysWithinTheSizeLimit` guards the new buffer.
