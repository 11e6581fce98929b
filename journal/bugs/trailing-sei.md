# An SEI after a frame's last slice moved the pictures of renditions

- **Found by** a developer, a model, from a lead of an independent test of workers.
- **Symptom.** FFmpeg 5.1's `h264_metadata` filter puts its SEI after a keyframe's slice. Over RTMP with B-frames, 25 of 480 frames of a rendition were wrong with a GOP of 60 frames, and 121 with 15. Checks called them right. `push`, HTTP streams and numbered uploads passed, because ingest repairs their timestamps.
- **Cause.** The demuxer starts the next access unit at that SEI, which is still in the keyframe's PES packet. So the next frame got an estimated PTS, or the previous frame's if that had such an SEI too. RTMP frames are stored as they arrive, and workers demultiplex them without a repair.
- **Fix.** A frame takes the timestamps of a PES packet that starts at its delimiter. Units after a segment's last slice are withheld from FFmpeg, whose error about them left checks without a verdict.
- **Cost.** None once workers are upgraded. On such a source, earlier workers disagree with upgraded ones.
- **Test.** `TestUnitsAfterTheLastSliceMoveNoFrame`.
