# A segment of only B-frames got no renditions

- **Found by** a run of 260 random FFmpeg streams with gaps, written by a model.
- **Symptom.** Five streams of up to 3 fps with a gap inside a run of B-frames had a job that failed with an empty output. With open GOPs at 2 fps, the server also added overlapping silence to segments from `push`.
- **Cause.** The frame that ends the run was in the preroll, and got a PTS before the segment's although the decoder outputs it later. A segment's audio was cut before the next one's leading pictures had arrived.
- **Fix.** Such a frame gets a PTS in its true order, between the slots of the output, and a filter drops it. The audio is cut when the segment is emitted.
- **Cost.** None.
- **Test.** `TestRenditionsOfADividedBFrameRunShowTheirOwnPictures`, `TestSparseVideoKeepsItsSound`.
