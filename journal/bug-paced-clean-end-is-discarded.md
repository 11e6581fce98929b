# The next stream discards a paced stream's unread clean end

- **Found by** an independent test of the fixes to streams, by a model. It is open. Release 0.3.0 loses more.
- **Symptom.** FFmpeg sent a file of 6 minutes over RTMP without `-re`, and exited with 0. The next stream began 3 s later on the same server, and the last 52 s were lost.
- **Cause.** Beyond a lead of 5 minutes and a queue of 8 segments, the rest of a stream waits in the socket buffers of both ends. The server cannot tell it from a publisher that is still sending, which must yield.
- **Tried.** Not counting paced time as read time [delayed every successor by 20 s](bug-paced-stream-delays-successor.md), and covers no longer remainder.
- **Rejected, not implemented.** Reading ahead into memory when a successor arrives. That also reaches the end of a file that was still being sent, so a takeover would wait for minutes.
- **Test.** `TestUnreadCleanEndOfAPacedStreamIsSavedBeforeItsSuccessor` is expected to fail.
