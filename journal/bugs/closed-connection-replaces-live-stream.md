# A connection that had closed got the live stream disconnected

- **Found by** an independent test of the fixes to streams, by a model. It is a regression of [the fix for a silent stream's tail](reconnect-discards-silent-tail.md).
- **Symptom.** A second connection opened on another server for 0.1 s and sent no frame. The live FFmpeg then stalled for 3 s, was disconnected as replaced, and exited, on 6 of 6 channels.
- **Cause.** A silent stream yielded to any later announcement, which began before the first frame and outlived its connection by seconds.
- **Fix.** An announcement says whether its stream is sending: from the first frame until the connection fails. Only such a stream makes a silent one yield. The same run now keeps all frames on 6 of 6 channels.
- **Cost.** One more call at a stream's first frame, and one if it fails before its first segment. If its server crashes, the announcement lasts until it expires.
- **Test.** `TestSilentStreamYieldsOnlyToASuccessorThatSendsFrames`.

**The first fix was incomplete.** Another independent test, by a model, sent one frame without a keyframe and ended cleanly. Every stream that ends without a segment now withdraws its announcement (`TestSilentStreamOutlastsASuccessorThatEndsWithoutASegment`).
