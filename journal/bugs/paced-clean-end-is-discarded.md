# The next stream discarded a paced stream's unread clean end

- **Found by** an independent test of the fixes to streams, by a model. Release 0.3.0 loses more.
- **Symptom.** FFmpeg sent a file of 6 minutes over RTMP without `-re`, and exited with 0. The next stream began 3 s later on the same server, and the last 52 s were lost.
- **Cause.** Beyond a lead of 5 minutes and a queue of 8 segments, the rest of a stream waits in the socket buffers of both ends. The server cannot tell it from a publisher that is still sending, which must yield.
- **Tried.** Not counting paced time as read time [delayed every successor by 20 s](paced-stream-delays-successor.md), and covers no longer remainder.
- **Built, and not kept.** Reading up to 16 MiB ahead when a successor arrives. Files of 360 to 410 s were then saved whole, but their successors waited for 46 to 76 s instead of 6 s.
  A live SRT successor of 6 Mbit/s lost 1 to 9 of its 19 segments meanwhile, and exited with 0 too. Saving both needs an exemption from the pacing, which protects other channels.
- **Fix.** A stream with a backlog is live, so [it need not yield](../publish-sessions.md). Its successor waits, and keeps all its media. A publisher that cannot wait sends `takeover=true`.
- **Tests.** `TestUnreadCleanEndOfAPacedStreamIsSavedBeforeItsSuccessor`, and for SRT those below.

## An SRT successor

- **Symptom.** SRT has no flow control. Once a waiting stream's queues were full, gosrt acknowledged further packets and discarded them, and the caller exited with 0. At a clean end it discarded up to 25,600 more that it held.
- **No buffer covers every wait.** A predecessor that sends faster than real time may do so for hours, and a stored object can be committed for only 30 s. The queue of segments holds 64 MiB, which is 88 s at 6 Mbit/s.
- **Fix.** The connection takes every packet from gosrt at once. At 42,000 unread ones, which is what the two earlier queues held, it also takes those that wait for their latency, and disconnects the caller.
  All of them are saved in the stream's turn, and the channel's status has the reason. A caller that has ended cleanly is exempt, since nothing more arrives.
- **On real processes,** FFmpeg sent 85 s at 18 Mbit/s behind a file of 400 s, once for each build. Before, it exited with 0, and 12 of 22 segments were saved. Now it exits with 1 after 61 s, and those 16 segments are saved.
- **Cost.** A publisher that waits for over 160 s at 6 Mbit/s has to reconnect, and loses what it captures meanwhile.
- **Tests.** `TestSRTStreamIsReadWhileItWaitsBehindAPacedFile`, `TestCallerIsDisconnectedBeforeUnreadPacketsAreLost` and `TestCleanEndKeepsMoreUnreadPacketsThanTheLimit`.
