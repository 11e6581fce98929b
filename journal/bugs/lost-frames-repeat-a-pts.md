# In low latency, lost frames gave two source frames one PTS

- **Found by** an independent test of clients, by a model, with SRT and link outages of 1 to 2 s.
- **Symptom.** After about 1 s of frames with B-frames was lost, the source repeated a PTS. Workers refused the segment 16 times, and 160p30 had a gap.
- **Cause.** The segmenter derives the PTS from the DTS where they contradict the slice headers' order. That order wraps during a loss. A segment shows the wrap, but a part may start just after the gap, so its valid PTS were rewritten, onto those of the next part.
- **Fix.** A part within five frames of a gap keeps its PTS, if the stream's keyframes have composition times. And no part takes a PTS that its segment already has: that frame is delayed by a tick.
- **Cost.** These inputs look the same in one part: valid PTS after a loss that wraps the order, and a timestamp jump inside a run of B-frames. Low latency no longer repairs the second, so up to one run keeps its order of PTS.
- **Test.** `TestPartsKeepTheTimestampsOfFramesAroundALoss`, with 472 losses.
