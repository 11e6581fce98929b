# Full-screen flashes lose frames at a low bitrate (open for detailed pictures)

- **Found by** an independent test of workers, by a model. It remains from [the quantizer limit](valid-source-quarantines-workers.md).
- **Symptom.** Just above the bitrate below which that limit applies, some frames have the wrong color.
- **Cause.** Above quantizer 51, x264 drops coefficients to keep its bitrate. Flashes of plain colors reached that only because a fixed pattern made them B-frames.
- **Fix.** Without that limit, and below 1.84 bit/s per pixel and 30 fps, x264 places the B-frames itself (`b-adapt=1`). The worst frame is then 0 instead of 198 levels off, with 22 instead of 128 kbit/s, and 11 levels just above that range. Eight other patterns changed by at most 3.2 levels and 3% of their size. A verifier's own encode keeps the fixed pattern, so it accuses no worker of 0.3.0.
- **Cost.** About 10% more CPU for such an output. The default ladder has none, unless the source's bitrate lowers it.
- **Still open.** A detailed picture that is inverted in every frame uses up the bitrate either way. Its worst frame is 152 levels off at 134 kbit/s, and 11 at 200.
- **Tried.** A limit for every source. Each one that helps flashes lets noise break the ladder's cap. At 480x270 and 134 kbit/s:

  | Highest quantizer | Worst frame of flashes, in levels of 255 | Noise from a source of 1.1 Mbit/s, in kbit/s |
  | --- | --- | --- |
  | No limit | 198 | 177 |
  | 66 | 26 | 558 |
  | 64 | 5 | 961 |
  | 51 | 9 | 1,430 |

  Encoding again without the limit after an excess would separate the two, but doubles the time of the hardest jobs. That was not built. Weighted prediction, scene cuts, a longer lookahead and no `mbtree` did not help. `b-adapt=1` for every output below 184 kbit/s made a frame of a tiny one worse, and those lose no flashes anyway.
- **Test.** `TestFlashesJustAboveTheQuantizerLimitAreShown`, `TestCheckOfLostFlashesIsInconclusive`, and the expected failure `TestFlashesOfADetailedPictureAreShown`.
