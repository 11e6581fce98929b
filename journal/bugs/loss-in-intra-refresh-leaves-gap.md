# Dropped frames in an intra refresh left a gap in every rendition

- **Found by** an independent test of dropped frames, by a model.
- **Symptom.** With B-frames and a loss in each refresh, a segment failed on every worker, with the gap reason `input`.
- **Cause.** The decoder never counted the refresh as complete, so it returned no picture.
- **Fix.** A failed encode that starts at an intra refresh is repeated with `-flags2 +showall`. As a default, that would also show the incomplete pictures of a valid stream that starts at a refresh.
- **Cost.** Such a segment is decoded twice, and its renditions show the source's damage.
- **Test.** `TestIntraRefreshWithDroppedFramesIsEncoded`.
