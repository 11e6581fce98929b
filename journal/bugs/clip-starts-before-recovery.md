# A clip of an intra refresh source started with gray pictures

**Found by** an independent test of media, by a model.

**Symptom.** At least 52 of the 179 requested pictures of the MP4 file were gray or partly gray.

**Cause.** A clip started at any segment from which later ones decode. One that starts at a recovery point is itself right only at its end.

**Fix.** If the requested start is in such a segment, the clip starts at the previous one. The recovery then precedes the requested range.

**Cost.** The clip is one segment longer.

**Test.** `TestClipIncludesTheSegmentInWhichItsPicturesRecover`.
