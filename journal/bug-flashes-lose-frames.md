# Full-screen flashes lose frames at a low bitrate (open)

- **Found by** an independent test of workers, by a model. It remains from [the quantizer limit](bug-valid-source-quarantines-workers.md).
- **Symptom.** Just above the bitrate below which that limit applies, some frames have the wrong color.
- **Cause.** Above quantizer 51, x264 drops coefficients to keep its bitrate.
- **Tried.** A limit for every source. Each one that helps flashes lets noise break the ladder's cap. At 480x270 and 134 kbit/s:

  | Highest quantizer | Worst frame of flashes, in levels of 255 | Noise from a source of 1.1 Mbit/s, in kbit/s |
  | --- | --- | --- |
  | No limit | 198 | 177 |
  | 66 | 26 | 558 |
  | 64 | 5 | 961 |
  | 51 | 9 | 1,430 |

  Encoding again without the limit after an excess would separate the two, but doubles the time of the hardest jobs. That was not built.
- **Test.** `TestFlashesJustAboveTheQuantizerLimitAreShown`, expected to fail.
