# With two SPS no frame could be decoded

- **Found by** an independent test of ingest, by a model.
- **Symptom.** 0 of 360 saved frames decoded, and every rendition was a gap.
- **Cause.** The segmenter kept the last SPS, whatever its ID. The upload check also read the last, and workers the first.
- **Fix.** `mpegts.ParameterSets` keeps each ID and follows the slice's PPS to its SPS. All three use it, and a keyframe gets that SPS with its PPS.
- **Cost.** None.
- **Test.** `TestPicturesKeepTheSPSThatTheyUse`.
