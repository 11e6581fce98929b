# A paced stream delayed its successor by 20 s

**Found by** an independent test of streams' reconnects, by a model. It is a regression of [the ordering of streams](next-stream-discards-clean-end.md).

**Symptom.** FFmpeg sent a long file without `-re`, and was replaced by a real-time publisher on the same server. That one's first segment was listed after 21.3 to 21.6 s.

**Cause.** A successor waits for its predecessor's saves, for up to 20 s. That limit was meant for a failover, but the owner's pacing counted as the same kind of wait, and a paced queue lasts 32 s.

**Fix.** Pacing does not prolong the 0.5 s in which a replaced stream may still reach a clean end. After them, a paced save ends the stream.
With real processes, the successor was listed after 4.4 to 4.9 s, over RTMP and HTTP, whether the first publisher was killed or still sending.

**Cost.** The replaced stream's queue is discarded, as in a takeover from another server. So is a clean end that lies unread behind a full queue.
A paced stream whose clean end has been read is saved whole, and its successor waits for that.

**Test.** `TestPacedStreamDoesNotDelayItsSuccessor`.
