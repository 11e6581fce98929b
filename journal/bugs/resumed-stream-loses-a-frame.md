# A resumed stream lost one frame and repeated the next

- **Found by** an independent test of workers, by a model.
- **Symptom.** After a low-latency channel's worker was killed, a published segment without a gap lacked one frame, and had the next twice with one PTS.
- **Cause.** A part is cut by its number of frames in decode order. With a B-frame as its last picture, it ended with the next part's P-frame instead. A successor starts in presentation order, and so does a fallback.
- **Fix.** The last picture of each part is never a B-frame. The worker names it in a record without data, and the resident encoder forces its type. The FFmpeg program uses no B-frames in streams.

| Rejected | Finding |
| --- | --- |
| No B-frames in streams | With no lookahead either, that needs [12 to 17% more bitrate](../streams.md#where-a-parts-time-goes). |
| The successor continues in decode order | It does not know its predecessor's frame types, and a fallback cannot. |

- **Cost.** At most one B-frame per part becomes a P-frame; its bitrate was not measured. The protocol of `sparecast-encoder` has version 3, so a worker uses FFmpeg until that package is upgraded too.
- **Test.** `TestEachPartHasExactlyItsOwnPictures`, with `make test-encoder`.
