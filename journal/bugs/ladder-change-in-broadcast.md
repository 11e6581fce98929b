# New ladder sizes change a live rendition without a discontinuity (open)

- **Found by** an independent test of the operator's tools, by a model. Release 0.3.0 has it too.
- **Symptom.** In a rolling restart, a rendition went from 284x160 to 256x144 between two entries, and `master.m3u8` changed within the broadcast. No listed entry changed.
- **Cause.** Each owner applies its own ladder, and a broadcast records no sizes.
- **Fix.** None was tried. A successor could tell only from sizes in the stored log. Players meet the same change at every fallback.
- **Test.** `TestLadderChangeKeepsTheSizeOrMarksADiscontinuity` is expected to fail.
