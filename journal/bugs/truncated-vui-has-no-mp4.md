# A source with a truncated VUI had no MP4 file

**Found by** an independent test of the archive, by a model.

**Symptom.** The clip had no `mp4_url`, and the export of evidence got 404.

**Cause.** The library that wrote the index parsed the SPS again, more strictly than ingest.

**Fix.** The index is built from the result of ingest's parser.

**Cost.** None.

**Test.** `TestTrackDeclaresItsDurationAndEachSPS`.
