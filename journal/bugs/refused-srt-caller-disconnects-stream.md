# An SRT caller that would be refused disconnected a stalled stream

- **Found by** an independent test of [the fix for replaced callers](replaced-srt-caller-stays-connected.md), by a model. No release has it.
- **Symptom.** A caller with MPEG-2 video connected to another server. The live stream stalled for 3 s and was disconnected, in 8 of 8 trials. The caller was then refused.
- **Cause.** A caller counted as sending from its first packet, which is parsed only after the latency.
- **Fix.** The server parses a copy of the held packets. The caller counts as sending once they yield a video frame and no error, or once a frame is read.
- **Rejected.** Counting only the frames that are read loses the predecessor's held frames. Delivering the first packets early would skip retransmissions.
- **Cost.** Two more of gosrt's fields are reached through reflection. Until the first frame, up to 2.7 MB are parsed at each check.
- **Tests.** `TestSRTStreamThatWillBeRefusedIsNotAnnouncedAsSending`, and `TestSRTStreamSendsAndIsSilentRegardlessOfItsLatency` for a valid caller.
