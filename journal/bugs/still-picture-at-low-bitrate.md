# A rendition's still picture has a wrong brightness if the source has a very low bitrate

- **Found by** `TestRenditionsOfADividedBFrameRunShowTheirOwnPictures`, which began to fail with [lookahead frames](../still-b-frames.md).
- **Symptom.** In a source of flat pictures at 2 fps, the still picture has luma 100. The rendition shows 92, where the test allows a difference of 2.
- **Cause.** Not traced. The picture now lies in a segment of 0.5 s, and the same input passes when it is padded to 200 kbit/s. So that segment's bit budget is the likely cause.
- **Fix.** None.
- **Test.** `TestRenditionsOfADividedBFrameRunKeepTheirLumaAtALowBitrate`, an expected failure with the original input.
