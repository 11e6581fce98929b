# Renditions of an open GOP showed wrong frames after a pause

- **Found by** an independent test of the media fixes, by a model, as a lead. It repeated on real processes at 5 and 30 fps.
- **Symptom.** After a video pause of over 4 s, the B-frames that are presented just before the next recovery point showed that point's picture: three frames in each run.
- **Cause.** That recovery point got the pause's discontinuity, so its job got no preroll, which those frames refer to.
- **Fix.** A jump that shows in the PTS before the DTS was in the encoder's input, so no encoded frame is missing. It puts no discontinuity on a recovery point. The timeline is continuous anyway, and no byte of a source segment changes.
- **Cost.** Other jumps, including backward ones, keep their discontinuity and its repeated picture, since a preroll might give them wrong references.
- **Test.** `TestRenditionsKeepLeadingPicturesAfterAPause`, `TestLongLossInAnOpenGOPIsADiscontinuity`.
