# One slice per RTMP message corrupted every picture

- **Found by** an independent test of ingest, by a model.
- **Symptom.** 480 pictures became 960 frames, none of them right.
- **Cause.** Each message was taken for an access unit, as was each part between delimiters in MPEG-TS. An SEI in its own message was dropped.
- **Fix.** A slice that does not start a picture, and whose header equals the previous one's, extends that frame, in streams and numbered segments. A lone SEI goes to the next picture.
- **Cost.** None.
- **Tried or rejected.** Holding each picture in the RTMP reader until the next would delay every frame, and miss relays that write such messages to MPEG-TS. Equal timestamps are no criterion, because muxers raise them.
- **Test.** `TestSlicesOfAPictureAreJoined`.
