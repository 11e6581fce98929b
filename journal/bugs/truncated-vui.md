# An SPS with a truncated VUI was refused

- **Found by** an independent test of ingest, by a model.
- **Symptom.** "invalid H.264 sequence parameter set: not enough bits", although FFmpeg decodes the stream.
- **Cause.** Any error of the parser was final.
- **Fix.** An error inside the VUI keeps the fields before it.
- **Cost.** None.
- **Test.** `TestTruncatedVUIIsAccepted`.
