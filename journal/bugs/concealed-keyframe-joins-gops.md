# A concealed keyframe disconnected a stream, or hid its source

- **Found by** an independent test of publishers, by a model. Both came with [the concealment of lost packets](lost-packets-stop-browsers.md), and no release has them.
- **Symptom.** Seven packets were lost in one keyframe. With a scene cut after 6 s and GOPs of 10 s, the stream got 400 for a keyframe interval of over 15 s. With GOPs of 4 s, the source left the live `master.m3u8` for 27 s, and the recording's for good.
- **Cause.** A P picture replaced the keyframe, which joined two GOPs. The next GOP was assumed to be no longer than the earlier ones. And a joined GOP of over 4.5 s needs a Dependent segment.
- **Fix.** If the joined GOP could exceed a segment, the previous IDR picture's slices replace the damaged ones, so every keyframe stays. Where that is impossible, as in an open GOP, a P picture replaces a keyframe only if a next GOP of 10 s would still be accepted.
- **With parts** a second independent test still lost the source, at GOPs of 2 s: the segment had passed the previous keyframe, and would have needed 6 s. So a segment with parts keeps every keyframe.

| Other option | Why not |
| --- | --- |
| Leave the keyframe damaged | Chromium stops at it. |
| Always repeat the IDR picture | Without parts, short GOPs would get its wrong pictures for no gain. |
| A generated gray IDR picture | A still screen would be gray for a GOP. |
| Offer a source with few Dependent segments | Players freeze at a switch to one, and video.js at each. It would not prevent the disconnect. |

- **Cost.** That GOP is predicted from a picture that is one GOP older, in all renditions, so moving areas are wrong until they are coded anew. Each MPEG-TS stream keeps a copy of one IDR picture.
- **What remains.** A stream is still disconnected if a P picture replaces a keyframe and the next GOP lasts over 10.5 s, and far longer than all earlier ones. The next keyframe's time is unknown when the damaged one is due.
- **Also open,** as in 0.4.0: losing a keyframe's first packet joins two GOPs, which can hide the source, and disconnects a stream with GOPs of 10 s. An independent test saw it. It has no test and no attempt.
- **Tests.** `TestDamagedIDRPictureMakesNoGOPLongerThanASegment` and `TestPartsNeedNoDependentSegmentAfterADamagedIDRPicture`. The expected failure `TestDamagedIDRPictureBeforeALongGOPStaysAKeyframe` shows what remains.
