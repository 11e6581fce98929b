# Dropped frames changed the timestamps of other frames

- **Found by** a comparison of releases on seeded streams, by a model.
- **Symptom.** With B-frames, 83 of 450 losses of encoded frames moved correct PTS, by up to 4 s. A keyframe could be shown 2 s late.
- **Cause.** A slice header holds only the low bits of the picture order count. After a loss it could appear to go back by a plausible amount, and the repair of inverted timestamps believed it.
- **Fix.** The PTS count if the headers contradict them only across a gap in both PTS and DTS.
- **Cost.** A timestamp jump of over 1 s inside a run of B-frames, if it is kept, can leave one frame out of order.
- **Tried.** To tell a loss from a shorter such jump, a gap in `frame_num` missed 12 of the 450, because it wraps together with the order. A repeated order missed 20. The order that the PTS predict is used instead.
- **Test.** `TestDroppedEncodedFramesMoveNoOtherFrame`.
