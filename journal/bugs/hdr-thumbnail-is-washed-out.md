# Thumbnails of HDR sources were washed out

**Found by** an independent test of media, by a model.

**Symptom.** A red of (208, 48, 32) in PQ with BT.2020 primaries became (123, 79, 55).

**Cause.** Only the matrix and the range were converted.

**Fix.** The worker converts the scaled picture from PQ or HLG, and from BT.2020 or P3 primaries, and compresses the highlights. That is Go code, because not every FFmpeg has `zscale`.

**Cost.** One pass over at most 130,000 pixels, only for such sources. The input has 8 bits, so a smooth gradient can show steps.

**Test.** `TestThumbnailOfAWideGamutSourceIsSRGB`.
