# A rendition's still picture had a wrong brightness if the source had a very low bitrate

- **Found by** `TestRenditionsOfADividedBFrameRunShowTheirOwnPictures`, which began to fail with [lookahead frames](../still-b-frames.md).
- **Symptom.** In a source of flat pictures at 2 fps, the still picture has luma 100. The rendition shows 92, where the test allows a difference of 2.
- **Cause.** Such a rendition is capped at 10 kbit/s, with a buffer of about 6 kbit. x264 charges its version SEI, about 6 kbit, to the first frame, although the worker removes it. That left nothing for the keyframe.
- **Fix.** The keyframe's credit includes that SEI wherever the source's bitrate is low. Other outputs keep their settings.
- **Test.** `TestRenditionsOfADividedBFrameRunKeepTheirLumaAtALowBitrate`.
