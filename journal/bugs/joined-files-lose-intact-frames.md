# Joined MPEG-TS files lost intact frames

- **Found by** an independent test of publishers, by a model. It came with [the concealment of lost packets](lost-packets-stop-browsers.md), and no release has it.
- **Symptom.** FFmpeg's segments with `-break_non_keyframes 1` were joined and posted as one stream. 180 of 720 saved pictures were wrong. With every second HLS segment, the last frame of four was replaced.
- **Cause.** The continuity counter skips at a join. The frame before it counted as complete only if its last packet had stuffing and no PCR, or if the counters restarted at a keyframe. A small frame has its PCR and its stuffing in one packet.
- **Fix.** Stuffing is what exceeds the adaptation field's content. Without any, a frame is also complete if a PAT follows it, and both counters restart, or both skip before a keyframe.
- **Failed.** Taking every skip of both counters for a join let real losses of 7 packets through, in seven cases of the tests. At a low bitrate such a loss reaches from one PAT to the next.
- **What remains.** A frame that fills its last packet exactly (1 in 184) is still replaced if the next file starts inside a GOP without restarting its counters. A loss of that frame's last packets and a PAT gives the same headers.
- **Cost.** A loss that covers a PAT and ends just before a keyframe's PAT is no longer concealed.
- **Tests.** `TestJoinedFilesChangeNoLiveFrame` and `TestFrameThatFillsItsLastPacketIsKeptAtAJoin`. The expected failure `TestFrameThatFillsItsLastPacketIsKeptAtAJoinInsideAGOP` shows what remains.
