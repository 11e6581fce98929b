# A short loss of the quorum discarded what streams had sent

**Found by** an independent test of streams' reconnects, by a model. It is a regression of [the disconnect on isolation](isolated-server-keeps-publishers.md).

**Symptom.** Two of three servers were paused for 6.5 s. The third disconnected its streams, and saved 8 s of the 16 s that each had sent.

**Cause.** The disconnect aborted the session. It had to, because an RTMP or HTTP connection was closed only after the session's last save.

**Fix.** The publisher is disconnected first, and the session then retries its saves for the usual 20 s.
With real processes, 15.9 to 16.0 s were saved over RTMP and HTTP, and 15.0 s over SRT, which drops the packets that it holds for its latency.
After a partition of 7 s, the tail was listed before the first segment of the stream that had reconnected elsewhere, with continuous timestamps.

**Rejected.** Keeping the connection. A server that hears nobody cannot tell whether the others have failed or have carried on without it,
and the latter is the single failure that the promises cover. A longer timeout stalls every viewer of that server's streams for longer.

**Cost.** Unlike 0.3.0, a server disconnects its streams when all others are out for over 5 s.
A stream without a saved segment is still discarded, as after a reset: its first segment could replace the publisher's reconnected broadcast.
An RTMP or HTTP stream whose queue is full, because it is being paced, is disconnected only when its save succeeds or times out.

**Test.** `TestIsolatedServerSavesWhatItHasReceivedAfterTheOutage`.
