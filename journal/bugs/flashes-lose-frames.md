# Full-screen flashes lose frames at a low bitrate

- **Found by** an independent test of workers, by a model. It remains from [the quantizer limit](valid-source-quarantines-workers.md).
- **Symptom.** Just above the bitrate below which that limit applies, some frames have the wrong color.
- **Cause.** Above quantizer 51, x264 drops coefficients to keep its bitrate. Flashes of plain colors reached that only because a fixed pattern made them B-frames.
- **Fix.** Without that limit, and below 1.84 bit/s per pixel and 30 fps, x264 places the B-frames itself (`b-adapt=1`). The worst frame is then 0 instead of 198 levels off, with 22 instead of 128 kbit/s, and 11 levels just above that range. Eight other patterns changed by at most 3.2 levels and 3% of their size. A verifier's own encode keeps the fixed pattern, so it accuses no worker of 0.3.0.
- **Cost.** About 10% more CPU for such an output. The default ladder has none, unless the source's bitrate lowers it.
- **Detailed pictures.** One that is inverted in every frame still used up the bitrate. Below 250 kbit/s, such an output now has three reference frames, so a flash is predicted from the previous one, and stops at quantizer 63. If it then exceeds its bitrate by 20%, it is encoded again with its coarsest frames blurred. If that is not enough, or the excess is threefold as with noise, it is encoded without the limit. Worst frame at 480x270 and 100 kbit/s, in levels:

  | Picture | Before | Three references | All |
  | --- | --- | --- | --- |
  | Test pattern, inverted | 153 | 8 | 7 |
  | Test pattern, white | 120 | 4 | under 15 |
  | Moving fractal, inverted | 73 | 73 | 8 |

  Blur without a quantizer limit still lost frames at random (9 or 144 levels, for nearly equal radii). Blur adds about 6 levels, so a verifier allows 5 more where its own encode lacks bitrate. Verifiers of 0.3.1 do not.
- **Very low bitrates.** At 50 kbit/s the moving fractal needed 3.6 times its bitrate, which had counted as noise, and 1.29 times with blur of any radius. Blur is now tried up to five times, and then again with quantizer 64: 9 levels off, at 57 kbit/s.
- **Similar sources.** The same fractal, encoded by x264 with 1 or 3 threads instead of 8, needed 1.32 times its bitrate in that pass, and then lost a frame without the limit (68 and 74 levels). Two more passes have twice the blur, with quantizers 64 and 65: 10 levels off, at 1.15 times the bitrate.
  Four times the blur was no smaller (1.23), and scaling down and up no better than blur.
  At 30 and 40 kbit/s, the pass without a limit lost frames (about 50 levels at 40) and still needed 1.8 times the bitrate. It is now followed by the coarsest blurred pass, and the smallest result is kept: under 20 levels off, and smaller. **Cost:** up to two more encodes for such outputs, and one for noise that exceeds its bitrate by 20%, which may now be blurred.
- **Tried.** A limit for every source. Each one that helps flashes lets noise break the ladder's cap. At 480x270 and 134 kbit/s:

  | Highest quantizer | Worst frame of flashes, in levels of 255 | Noise from a source of 1.1 Mbit/s, in kbit/s |
  | --- | --- | --- |
  | No limit | 198 | 177 |
  | 66 | 26 | 558 |
  | 64 | 5 | 961 |
  | 51 | 9 | 1,430 |

  Weighted prediction, scene cuts, a longer lookahead and no `mbtree` did not help. `b-adapt=1` for every output below 184 kbit/s made a frame of a tiny one worse, and those lose no flashes anyway.
- **Test.** `TestFlashesJustAboveTheQuantizerLimitAreShown`, `TestCheckOfLostFlashesIsInconclusive`, `TestFlashesOfADetailedPictureAreShown`, `TestNoiseKeepsTheBitrateOfAnOutputThatShowsFlashes`, `TestFlashesOfADetailedPictureAreShownAtAVeryLowBitrate`, `TestFlashesOfASimilarSourceAreShownAtAVeryLowBitrate` and `TestFlashesThatExceedTheBitrateInEveryPassAreShown`.
