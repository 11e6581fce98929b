# Thumbnails of anamorphic sources were squeezed

**Found by** an independent test of media, by a model.

**Symptom.** A 16:9 source of 480x360 pixels got a thumbnail of 360x270.

**Cause.** The size came from the coded dimensions.

**Fix.** The worker reads the sample aspect ratio from the SPS. A server does not store that ratio, so it accepts the dimensions that keep every limit and reach one. No format changes.

**Cost.** A server of release 0.4.0 refuses such a thumbnail from a newer worker.

**Test.** `TestThumbnailHasTheDisplayAspectRatio`.
